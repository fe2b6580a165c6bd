# Truncating a shared log failed appends, and stalled

Found by the independent test of the clients. Two mounts appended to a log and read it, and one truncated it. Timing that load showed the other three faults.

| Symptom | Cause | Fix |
|---|---|---|
| An append gave `EINTR` | The truncation's reply [kept the size revoked](read-fails-beside-truncating-opens.md), and an append that waited for the inode's lock read it | A file with appends gets its real size |
| The truncation took 4.6 s | The other mount could not lower its size, because a reply to its appender was always unapplied | After 100 ms, that update holds the inode's lock |
| It lasted until the remote appends ended | The kernel waited for a READ's page. That READ tried for 200 ms to extend the file, missed a purge meanwhile, and started again | A READ stops trying after one failure |
| The mount hung, once | All 512 purge threads waited for the page of a READ, which needed one for its own purge | READs have their own threads. No test forces this case |

**Cost.** Appends pause while the size is lowered after a remote truncation.

**Still open.** With appenders and readers on both mounts and overloaded CPUs, 8 of 20 runs still had a truncation of 4 to 9 s. The log showed READs that each spent their 200 ms; the cause is not fully traced.
If both mounts truncate a file with appends, a read can give `EIO`.

**Test.** `test_truncation_races.py`: `test_append_behind_a_truncation_is_not_interrupted` and `test_truncation_does_not_wait_for_*`.
