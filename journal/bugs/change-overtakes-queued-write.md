# With write-behind, `fsync` and later changes overtook a write to another open file

Found by the independent test of the promises, by reading. It was in 0.7.0.

**Symptom.** A program wrote to a file that it kept open, and then called `fsync` on a directory, unlocked a file, or renamed one. Those calls returned while the write was only in the mount's memory.
A crash left the later changes without it, and snapshots showed that state too. If the server refused the write, the other `fsync` succeeded.

**Cause.** The promises were built for the backlog. But while the volume is shared, and for up to a minute afterwards, the mount has no lease, and writes wait in their file's queue as without the option.
A program cannot see which mode it is in. The first independent test closed each file after one write, which empties that queue.

**Fix.** With the option, a change first waits for the queues of the volume's other files, and `fsync` and unlock for all queues. A queue has one call in flight, because a retry could reorder several. A refused write counts as a loss.

**Rejected.** Sending each write before it returns is simpler, but costs a round trip for each 4 KiB of a sequential write.

**Cost.** Without the lease, one file gets at most 1 MiB in each round trip, and writes that alternate between files take a round trip each. After a logout, only one open file of a volume buffers writes.
Mounts without the option are unchanged. Three alternating runs on loopback, on a busy machine, by a user who cannot get the lease:

| | 0.7.0 | Fixed |
|---|---|---|
| Writes of 1 MiB, MiB/s | 123, 122, 120 | 120, 123, 126 |
| Sequential writes of 4 KiB, 1000/s | 24.7, 23.3, 19.5 | 17.4, 17.4, 15.4 |
| The same, alternating between two files | 22.3, 18.8, 17.9 | 1.2, 1.6, 0.9 |

**Tests.** `test_no_call_overtakes_a_write_without_the_lease`, `test_fsync_reports_a_refused_write_to_another_file`, and the campaign's `leases`, whose first round on 0.7.0 had 16 violations.
