# Where the time goes in the main job at full size

## Question and method

One machine cannot say what the nightly run of 60 servers waits for, or which of them finish last. So `campus_cell.toml` ran at its written size and rates:
300,000 volumes, 22 GiB, 25,000 clients, 350,000 ordinary operations a second and a heavy user, with the sync site frozen from second 10 until its supervisor restarted it at 130. The volumes
are far smaller than production's, because a machine had 24 GB of disk.

There were 105 virtual machines on shared hosts: 60 file servers of 4 cores, 5 location servers of 2, and 4 backup hosts and 36 client machines of 8. Software tunnels
connected them, and ran on the machines' own cores. `bench/time_table.py` sampled each machine's kernel counters once a second. Each table is **one run**.

## Release 0.5.0

The run was valid, with no violation in 111 million checked results. Times count from the start of backup and check, and latencies are in ms.

| | Measured | Limit | How the limit was counted |
|---|---|---|---|
| Backup and check | 54 s | 20 s | 26.5 GB of dumps, over the sum of the backup hosts' best rates in any 5 s: 1,319 MB/s |
| Uncached read: median; p99 | 3.5; 262 | 2.4; 12 | The bare round trip of the idle cluster. Under load it was 5.1; 79 |
| Mutation: median; p99 | 8.4; 475 | 2.9; 13 | The same, plus an assumed sync of 0.5 ms |
| Heavy user, 1000/s | 35 to 71 | Not counted | Its server's machine was 17% idle, and its tunnels used over a core |

The p99s cover all 300 s, with a killed and a frozen server. During the backup, the median server had 111 to 162 for reads and 120 to 147 for mutations.

| Phase | Half | 90% | Last | Long tail |
|---|--:|--:|--:|--:|
| File servers have dumped and checked 99% of their bytes | 27 s | 43 s | 47 s | 4 s |
| Backup hosts have received nearly all dumps, to 3 s | 27 s | | 48 s | 18 s after the third of four |
| The tools have exited | | | 54 s | 7 s after the last server |

| Mean until 90%, in % of the CPUs' time | Computing: cellfs | The rest, mostly tunnels | Withheld by the host | Idle, waiting for the disk | Idle otherwise | Disk busy | Network, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| File servers | 18 | 27 | 9 | 2 | 45 | 22 | 24 |
| Backup hosts | 21 | 15 | 13 | 0 | 51 | 19 | 158 |
| Location servers | 16 | 39 | 15 | 0 | 30 | 1 | 5 |
| Client machines | 19 | 13 | 16 | 0 | 52 | 0 | 23 |

**File servers waited for the backup hosts.** For the first 17 s, three of those received 300 to 380 MB/s each, which seems to be their tunnels' limit. The cell's rate
then fell from 4,800 MB/s (dumps and checks) to under 500 by second 29, when most servers were done.

**Why the last were last.**

- One backup host lost 32% of its CPU time to its host. It has a fixed quarter of every server's volumes, so no other could take its work.
- The three last file servers lost 28, 49 and 39%. Five more finished after 39 to 44 s with little steal. Their numbers are 12 apart, so they probably shared a host and its link.
- It was not more work: the last server had 1,312 MB and the median one 1,203.

**Users waited in the testbed's network.** The bare round trip's p99 rose from 12 ms to 36 during the backup, and to 160 later. It was measured from one client machine, and others lost up to 56% of their CPU time.
An overloaded server was no worse than the rest: `file-0` had 65 to 451 for reads beside its heavy user, and the median server 55 to 130.

### What followed

| Finding | Consequence |
|---|---|
| These machines spend more time on tunnels than on cellfs, and their round trip hides a p99 of 5 ms | The number is measured on one machine. Clusters answer questions about counts, tails and failures |
| The backup's tail is its slowest host | Not changed. A volume stays with the repository that has its earlier dumps, so taking over would turn an increment into a full dump |
| A file server's disk moved 32 MB/s at the steady peak, for 2 MB/s of `write` calls | Small commits are amplified. See the entries on the commit path and on compaction |
| For 20 s from second 272, with no injected fault, 138,000 operations failed at the generator's backlog limit. The slowest servers were those five | Not explained. They kept answering the probe's machine and 90% of their calls, and logged no warning, so we suspect the path between two hosts. Probe from every client machine |

The other 89,000 failures were on the killed and the frozen server, whose homes had no standbys. The slowest busy reply took 961 ms, as clients behind those tunnels saw it.

## Release 0.6.0

Commit 5451610a, on another set of machines, again without standbys. The run was valid, with no violation in 110 million checked results. This time every client machine measured the bare round trip.

| | Measured | 0.5.0 | Limit | How the limit was counted |
|---|---|---|---|---|
| Backup and check | 69 s | 54 s | 21 s | 26.5 GB of dumps, over the sum of the backup hosts' best rates in any 5 s: 1,238 MB/s |
| Uncached read: median; p99 | 4.1; 160 | 3.5; 262 | 3.1; 16 | The bare round trip of the idle cluster. Under load it was 3.4; 61 |
| Mutation: median; p99 | 9.6; 291 | 8.4; 475 | 3.6; 16 | The same, plus an assumed sync of 0.5 ms |
| Heavy user, 1000/s | 45 to 69 | 35 to 71 | Not counted | Its server's machine was 16% idle, and its tunnels used 1.2 cores |

The p99s cover all 300 s, with a killed and a frozen server and a stalled client machine. From second 20 to the backup's end, the median server had 40 to 125 for reads and 52 to 77 for mutations.
**The two releases cannot be ranked by these runs:** each is one run, and the machines differ more than the results do.

| Phase | Half | 90% | Last | Long tail |
|---|--:|--:|--:|--:|
| File servers have dumped and checked 99% of their bytes | 31 s | 36 s | 63 s | 27 s |
| Backup hosts have received 99% of their bytes | 41 s | | 53 s | 11 s after the third of four |
| The tools have exited | | | 69 s | 6 s after the last server |

| Mean until 90%, in % of the CPUs' time | Computing: cellfs | The rest, mostly tunnels | Withheld by the host | Idle, waiting for the disk | Idle otherwise | Disk busy | Network, MB/s |
|---|--:|--:|--:|--:|--:|--:|--:|
| File servers | 19 | 23 | 12 | 2 | 44 | 23 | 26 |
| Backup hosts | 24 | 15 | 18 | 0 | 42 | 22 | 191 |
| Location servers | 17 | 37 | 16 | 0 | 29 | 1 | 5 |
| Client machines | 17 | 13 | 14 | 0 | 56 | 0 | 23 |

**File servers again waited for the backup hosts**, which received 175 to 340 MB/s each for the first 15 s. The cell's rate fell from 4,400 MB/s to under 400 by second 30.

**Why the last were last.** 58 of 60 servers had finished after 38 s.

- `file-4` (63 s) lost 58% of its CPU time to its host, and `file-3` (47 s) lost 39%. They had 1,212 and 1,189 MB, and the median server 1,136.
- In its last 30 s, `file-4` had 14 threads in the run queue and a median bare round trip of 20 ms. Its maintenance thread got 0.04 cores and did 1 to 6 MB/s.
  Only the backup of the 269,497 smallest volumes was still running. We did not separate that thread's priority from the round trips for each volume.

**Users waited in the testbed's network.** In most windows, the median server's p99 for reads was within a third of the bare round trip's.

### What follows

| Finding | Consequence |
|---|---|
| Two starved servers added 25 s to the backup | Not changed. No other server has their volumes |
| In the first 20 s, 113,000 operations failed at the generator's backlog limit, with no injected fault. One client machine lost 61% of its CPU time, and had all 159 bare round trips of over 2 s, up to 10 s. The p99 of the other 35 was 72 ms | The testbed. Such a machine may also explain the failures of the earlier run from second 272, which did not recur |
| Outside those 20 s, no read of a read-only copy failed, and the slowest took 1.8 s | |
| From second 100 to 145, a file server's disk moved 23 MB/s and its programs used 0.52 cores. With 0.5.0 it was 26 MB/s and 0.58 cores | Small commits are still amplified about tenfold |

The other 86,000 failures were in the outages of the killed and the frozen server. The slowest busy reply took 8.6 s as a client saw it; the result does not say which client.
