# Truncating a shared log failed appends, and stalled

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent test of the clients. Two mounts appended to a log and read it, and one truncated it. Timing that load showed the other three faults.

| Symptom | Cause | Fix |
|---|---|---|
| An append gave `EINTR` | The truncation's reply [kept the size revoked](read-fails-beside-truncating-opens.md), and an append that waited for the inode's lock read it | A file with appends gets its real size |
| The truncation took 4.6 s | The other mount could not lower its size, because a reply to its appender was always unapplied | After 100 ms, that update holds the inode's lock |
| It lasted until the remote appends ended | The kernel waited for a READ's page. That READ tried for 200 ms to extend the file, missed a purge meanwhile, and started again | A READ stops trying after one failure |
| The mount hung, once | All 512 purge threads waited for the page of a READ, which needed one for its own purge | READs have their own threads. No test forces this case |

**Cost.** Appends pause while the size is lowered after a remote truncation.

## Appenders and readers on both mounts

On overloaded CPUs, 8 of 20 runs still had a truncation of 4 to 9 s, and appends were slow. A log of all FUSE messages showed these causes.

| Cause | Fix |
|---|---|
| An appender that waited for the inode's lock seemed not to have applied its last reply. Each READ renewed the 100 ms of that wait | Any later request that holds the lock ends the wait |
| Each READ spent 200 ms on an extension that the kernel ignored during the truncation | It does not try then |
| A purge waited 20 ms for a READ that it should omit | It checks after 1 ms, and then less often |
| The mount hung, also with 504994d. Every pending invalidation purged, until all 512 threads waited for a READ's page. By reading, that READ waited for a write's purge or a revocation of the size, which needed a thread | Updates share one purge. Revocations of the size and the purges of requests use the READs' threads. No test forces this case |

In 30 s with `O_SYNC`, each appender then made about 2,200 appends instead of 180, and the median truncation took 11 ms instead of 160 ms. The machine's load differed between these runs.

**Still open.** With buffered appends, five copies of the test on four overloaded cores still had a truncation of 4 to 11 s in 16 of 20 runs. A lookup waits until the pages and size
match the newest known version, and remote appends that wait for no acknowledgement keep advancing it. Side by side, the longest truncations of four runs took 4 to 8 s,
and with 504994d 1 to 6 s; one of those runs hung.
If both mounts truncate a file with appends, a read can give `EIO`.

**Test.** `test_truncation_races.py`: `test_append_behind_a_truncation_is_not_interrupted` and `test_truncation_does_not_wait_for_*`.
