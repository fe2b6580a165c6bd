# A server counted its own pause against its clients

**Found by:** The independent record of clients' requests, for locks. A search for the same mistake found the rest.

**Symptom:** After `SIGSTOP` of a file server for 25 s, a waiter got 5 of 5 locks of a healthy mount. A removed open file, a pinned release and a
replaced backup snapshot expire in the same way. A release was also lost after the lease from a standby had lapsed for 27 s.

**Cause:** Holds expire by the monotonic clock, which runs while the process does not. After the pause, the expiry races with the renewals. A
location server measured the silence of file servers likewise.

**Fix:** `PauseHistory` records each gap of over 750 ms between the ticks of a thread, and these timeouts exclude the gaps. A gap that no tick has ended
counts too, because the ticking thread may resume last. Leases still use the real time, since their holders do. A volume that refuses calls, or is in its
grace period, keeps its releases and held snapshots.

**Rejected:** A full new hold after each pause. Frequent pauses would then keep a dead client's lock for ever.

**Unchanged:** Claims and dumps belong to a connection, which the tool closes after 5 s of silence, before their 10 s end. Their fencing
makes that an error or a retry, as after a restart. This is from the code.

**Cost:** A dead client's holds last longer by the length of the pause. One thread wakes four times a second.

**Test:** `tests/fault/test_server_pauses.py`, `pause_history_test.cc`, `server_activity_test.cc`.
