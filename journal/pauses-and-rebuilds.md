# The pauses of planned changes, and rebuilds beside slow servers

This continues [the loss of a room](room-failure.md). All figures are from one shared machine with a load average of 30 to 50, unless they name another.

## A planned stop

The limit is 1 s. Three different waits exceeded it.

| Wait | Cause | Change | Before | After |
|---|---|---|---|---|
| A write, while another mount has cached names | That mount confirms the end of its callbacks when the kernel's entries have expired | They last 700 ms instead of 1 s | 1.10 to 1.15 s, in six handovers | 0.80 s, in one |
| An idle mount's next call, if the stopped machine drops packets | Its first lookup came after 1 s, because no standby takes over sooner. But a handover does | Without a connection, the lookup comes after 300 ms | 1.12 to 1.14 s, for three mounts | 0.42 s |
| 4,000 simulated clients, on 14 CPUs | Their handshakes with the other servers | None here | 3.1 s with 0.7.0, in one run | 1.7 s, in one. That build also had a cheaper handshake, which was withdrawn |

The last row is `bench/standby.py --rows planned_stop --rate-scale 0.5`, and **still misses the limit**.

| Option for the entries | Verdict |
|---|---|
| Invalidate each one | Rejected earlier: it breaks `getcwd`. `FUSE_EXPIRE_ONLY` does not, but Linux 6.1 lacks it |
| Warn the mounts a second ahead, so that they grant short timeouts | Not built. It needs a new message, and every stop would take a second longer |
| Confirm at once if the new primary has the same version of the directory | Rejected by reading. The first write after the handover changes a directory, and then waits as before |
| **A shorter timeout** | Chosen. 700 ms leaves 200 ms for the handover itself |

A name that is used all the time costs one request to the mount for each timeout. So the cost depends on how many names a loop covers. In µs for each `stat`, in two runs:

| Names | 1,000 | 10,000 | 30,000 | 60,000 |
|---|---|---|---|---|
| 1 s | 2.0, 1.6 | 7.7, 4.1 | 45, 53 | 59, 42 |
| 700 ms | 2.0, 1.5 | 8.8, 7.6 | 48, 53 | 59, 42 |

## Writes that wait for a catch-up

Between machines, mutations waited for up to 3 s while standbys moved back to their zone. Each such switch holds the volume's acknowledgements until a short catch-up has ended.
I suspected the permits for fills, but few were in use. The catch-up shared four threads of each partition with the large copies, and those threads sleep while the disk is paced.
It now runs on the threads for temporary copies, which exist for the same reason.

The table has the slowest `mkdir` after each of 10 to 12 handovers, in seconds, during a rebuild of 1 GB beside a light user. The last column had 0.6 GB, and no backup.

| | Round trip of 3 ms, beside a backup | 1 Gbit/s |
|---|---|---|
| Before | 0.64, 0.60, 0.59 | 0.74, 0.53 |
| **Other threads** | 0.13, 0.12, 0.16 | 0.24, 0.40 |
| Also another connection than the rebuild's pulls | 0.10, 0.12, 0.12 | 0.22, 0.13 |

Between machines, mutations' p99 during that move fell from 1 to 2 s to 0.4 to 0.6 s, but the longest still took 2.9 s.
The second connection may help on a full link, but two runs do not show it. A primary encodes a fill on the backup's threads; moving that to the transfers' threads did not shorten the rebuild (5.1, 5.2 and 7.9 s against 5.2, 5.2 and 5.5).

## The rebuild of many small volumes

A fill of a small volume takes about 110 ms at a round trip of 5 ms, nearly all of it waiting. So a primary's 64 permits allowed 550 volumes a second, whether it had 2,000 or 20,000.
The earlier suspicion was right too: a slow target collects all permits. There are now 64 for each target, and more in total.

One primary filled 3,000 standbys on three servers at that round trip. The slow one ran for 20 ms in each 220. Times are in seconds.

| | Half protected | All | With a slow target: half | All |
|---|---|---|---|---|
| 64 permits | 2.0, 2.6, 2.4 | 3.9, 4.4, 4.1 | 8.1, 8.1, 14.0, 7.7 | 14.5, 16.4, 25.5, 16.3 |
| 64 for each target | 1.4, 1.4, 1.5 | 2.2, 2.2, 2.3 | 1.4, 2.6, 2.9, 2.3 | 33.4, 38.1, 32.6, 15.4 |

The slow target's own volumes took longer in three of four runs, which I cannot explain. The total was first 256. A server has at most 256 open dumps, so fills could have taken all from a backup, and it is now 192. Three targets use no more.

**Between machines this gained nothing:** after a zone's return, every volume was protected in 166 s, against 164 s. There the disks are paced at 64 to 130 MB/s beside 35,000 calls a second, and the catch-up sent nearly all data again.
By reading, that is because a catch-up starts from a snapshot that is up to 10 minutes old, and the test had written all its data within that time.

## The rate of a rebuild

Nothing was changed for large volumes. In two runs of `bench/rebuild.py` on 14 CPUs, one pair of servers reached 658 and 685 MB/s with files of 8 MiB, 904 and 929 with 64 KiB, and 569 and 773 with 4 KiB.
That is 2.1 to 3.4 hours for 7 TB. It was over half of the disk's rate only because other work had lowered that to 310 to 1,090 MB/s, so the [miss on the quiet machine](volume-controller.md#rebuild-rate) stands.

## Reads after the loss of a zone

A survivor with 5,000 takeovers and 5,000 evictions had finished all evictions and 4,317 takeovers 2.0 s after the fault, at a round trip of 4 ms. Its manager's thread used 0.9 s of CPU time, with no function above 3% of it.
Between machines, under load, the longest read still takes 4.8 s. **The target of 3 s is missed.** One record of the database for all volumes of a server would remove only the database's sixth of that time.
