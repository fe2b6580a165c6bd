# The standby between machines, and through jobs

This continues [standby](standby.md). `docs/internals/scaling.md` of commit 10d23c6 has the final table.

## The run with 42,096 failed operations

The logs said `cannot fill the standby: the volume's entry has changed`, so I expected a livelock between moves and fills. That was wrong: the message only
meant that the next move had begun. By server and second, nearly all failures were on one server in the last 35 s. It delivered 3 to 4 MB/s and refused almost nothing, while its clients
waited for credit. That matches the [collapse among equal users](equal-users.md). It probably also explains the earlier waits of 15 to 60 s, one of which had no standby; their data was gone.
The moves took 131 s because their target was cut off again and again, and each attempt after a lost reply copied everything: the source had deleted the snapshot that the target held. It now keeps it.

A similar workload ran on ce53888, in three cells, with seven faults in 100 s. The slowest eight moves took 19.5 s, and no result of 3.8 million was wrong.
85 to 101 operations timed out in each cell. They had reached no server, and began while a client machine was cut off, so they were probably first lookups.

## Failover between machines

| Change | Before | After |
|---|---|---|
| Clients connect to the standby after 0.3 s of silence. At the same time, the generator got more processes and cores | Promotion after 1.4 to 1.7 s, but uncached reads waited up to 4.4 s, and the generator lagged 1.7 s. Bystanders' p99 67 and 1,229 ms | 1.9 to 2.2 s; 23 to 54 ms |
| A call that waits for credit is disconnected again. It had survived the first time, and waited 5 s for a new connection to the silent server | Longest read 6.0 to 6.3 s, in 4 of 4 runs | 1.8 to 2.1 s in 7 |
| Request results are indexed by volume. Each fill had scanned all of its partition's | Creating, writing and protecting 5,000 volumes took 35 to 51 s | 9 to 14 s, on a later commit and other machines |

More concurrent fills and one round for small volumes, which I tried first, had not shortened that time.

**Bystanders miss their target.** Their p99 rises 2.5 to 11 times in the 10 s of a failover, mostly in the one or two seconds in which three servers take the backlog of a fourth.
The owners of that backlog are light users too, so the fair queue has no reason to prefer the others. With 59 survivors, each would get a twentieth of it; that was not measured.
One of two runs without a fault or standbys varied by 2.4 to 3.3 times between windows.

## Goodput: missed

`peer_mix` on two servers of 2 CPUs, each the other's standby, on one disk. Without standbys they serve 90,000 calls a second.

| | Offered | Goodput |
|---|--:|--:|
| a3617b3, which also has the credit collapse | 80,000 | 2,800 |
| A thread of its own for shipping and applying | 60,000; 80,000 | 46,800; 38,300 |
| Commits in the control class. As a user's, all of them had one share of 960 | 60,000; 70,000 | 54,800; 27,700 |
| Batches up to 1.5 ms apart, and directory leaves compared without decoding (three runs) | 60,000; 70,000 | 56,000 to 59,800; 55,500 to 65,200 |

The scheduler changed between the rows too. The best is 62 to 72%. By `bench/standby.py --goodput`, which also requires a p99 of 20 ms, it is 46,000 of 92,400, or 50%, in one run.
A profile of the second row gave the mirror thread 10% of the CPUs, and about as much again to encoding, the second log, merge and cleaner. Servers of 4 CPUs were not tried.

## Shipping before or after the local sync

With the data in memory and each `fdatasync` replaced by a sleep, the two syncs are independent. Median latency in ms of 500 writes a second, in three alternating runs on a busy machine:

| Sync | No standby | Before | [After](alternatives/ship-after-sync.patch) |
|---|---|---|---|
| 5 ms | 9.1, 9.1, 9.2 | 12.4, 12.5, 17.2 | 20.7, 19.7, 26.4 |
| 1 ms | 2.2, 2.7, 2.4 | 4.6, 4.7, 6.3 | 6.5, 6.0, 5.2 |

Shipping afterwards adds a whole group commit. Shipping before stays.

## Failover by volume or by pair

One `kill` run each, with the whole cell on one busy machine. With [a location commit for each volume](alternatives/failover-by-volume.patch), on 18 CPUs, 41,492 operations were
still unanswered at the end. With batches, on 14 shared CPUs, none failed: the longest read took 4.4 s and the longest mutation 6.4 s.

## Jobs and stalled disks

| Option | Verdict |
|---|---|
| Mirror the handoff and the restore's stream | Not built. Commits flow only between two paired processes, and a handoff has three |
| **Evict the standby just before the last step** | Chosen. A fill and a move exclude each other, because a fill labels snapshots that the target has passed |
| **A move to the standby's server is a promotion** | Chosen. It used to drop that copy and transfer the volume twice |
| Stop renewing the lease when a disk hangs | Rejected: the lease covers all disks, and acknowledgements would wait 5 s |
| **The primary yields after a write has waited 2 s, unless the standby's disk waits too** | Chosen. It is alive, so it can end its callbacks first |
| The checker marks a damaged standby on its server | Rejected: that revokes the lease of all the pair's volumes. The primary evicts it instead |

## What the checks found

- A standby first raised its fencing numbers only in memory; I judged a skewed clock plus a restart negligible. The third campaign round did just that. The floor is now in the partition's state.
- Seed 60,627 lost a write. A standby restarted with a disk from when it had been the primary, "in sync" committed afterwards, and the primary yielded to it.
  It took the later term for an eviction, and served. It now goes offline. Afterwards 300,000 seeds with 1,394,628 failovers passed.
- Three things silently turned a catch-up into a full copy: the reclaimer took the reversion for an abandoned stream; another volume's error in the collector; and an unlabelled snapshot that only one copy had deleted.
  A test that failed once in ten runs found the last.

Fourteen campaign rounds with 744 faults then had no violation, shortly before the last two of those fixes.

| Planted defect | Seeds of 2,000 | Rounds of `standby_partitions` |
|---|--:|---|
| Acknowledging early | 865 | 2 of 2: lost writes in one, no recovery in the other |
| Promoting a stale standby | 17 | 2 of 2 |
| Serving past the lease | 594 | 1 of 7 |
| Claiming that callbacks have ended | 555 | Not planted |
