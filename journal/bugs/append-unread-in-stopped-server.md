# A large write in a stopped server's socket was stored after its error

Found by the independent test of the fixes of write-back.

**Symptom.** An append of 70,000 bytes gave `ETIMEDOUT` after a signal, and was stored when the server continued: 6 of 9 times, and 4 of 9 with 8f9444e.

**Cause.** A request of over 1 KiB has no execution window, since it may take any time to send. Its caller resets the connection instead. The server learned of that only
from its event loop, and a loop that was stopped after `epoll_wait` read the request first. Abandoned overwrites and a killed `file put` rely on the same step.
A mount's truncations, renames and other mutations have a window.

**Fix.** For such a request, the check of the deadline inside the transaction polls the socket.

**Cost.** One system call for each mutation of over 1 KiB.

**Still open, by reading.** If the network holds the whole request for seconds, it arrives before the reset.

**Test.** `CallDeadlineTest`, and `test_abandoned_calls.py::test_synchronous_append_in_a_stopped_server_is_not_stored_after_its_error`.
