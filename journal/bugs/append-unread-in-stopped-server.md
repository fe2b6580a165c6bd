# Open: a synchronous append in a stopped server's socket is stored after its error

Found by the independent test of the fixes of write-back.

**Symptom.** An append of 70,000 bytes gave `ETIMEDOUT` after a signal, and was stored when the server continued: 6 of 9 times, and 4 of 9 with 8f9444e.

**Cause, by reading.** A request of over 1 KiB has no execution window, since it may take any time to send. The mount closes the connection instead, which does not
recall what the server's kernel has received. Abandoned overwrites rely on the same step.

**No fix was tried.** A window that starts when the last fragment is sent would cover it.

**Test.** `test_abandoned_calls.py::test_synchronous_append_in_a_stopped_server_is_not_stored_after_its_error`, expected to fail.
