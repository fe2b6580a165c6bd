# A read stays on a copy whose link is slow

Found by the independent record of clients' requests. **Open.**

**Symptom.** With one copy's replies limited to 600 kbit/s, 4 of 25 downloads of 1 MiB took 14 s, and the others 0.1 s.

**Cause.** A read is not overdue while its bytes arrive, because the client's own link may be the slow one.

**Rejected by reasoning.** Hedging any transfer after a fixed time would send large reads twice over a slow link of the client, which is far more common.
A small probe of another copy cannot tell the cases apart: servers keep the queues of a full link short. A fix must compare the rates of two servers.

**Test.** `test_slow_transfers.py::test_read_leaves_a_copy_whose_link_is_slow` is expected to fail.
