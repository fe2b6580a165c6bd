# A stuck log disk stopped serving, the control channel and the supervisor

Found by the independent test of overload.

**Symptom.** Mounts hung, `cellfs top` and the supervisor did not answer, and a location server gave old locations as fresh.

**Cause.** Event loops wrote log records and audit entries, and read and rotated logs.

**Fix.** Detached threads do that I/O. A caller waits at most 100 ms for its log record, once in each stall. An audited call continues when
its entry is written, if its deadline has not passed. `cellfs status` reports a blocked log.

**Cost.** Two thread switches for each record. Records beyond 1 MiB of backlog are dropped, and a crash loses the backlog. Linux
cannot end a process whose thread is blocked in the disk: see `crash-on-stuck-log-disk.md`.

**Test.** `test_blocked_logs.py`, which also restarts a server on a frozen log disk.
