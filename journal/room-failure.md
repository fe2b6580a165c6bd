# Losing servers and a machine room under load

## Question and method

Does a protected cell survive the loss of a server and of a zone, and heal with no command, when it has 60,000 volumes and is overloaded? One machine cannot say:
its servers share their CPUs, and 30,000 simultaneous takeovers pass through a location database that is one round trip away.

The targets are no failed operation, no lost write, reads within 3 s, mutations within 8 s, and other users' p99 within 20 ms again 10 s later. In the end, every volume has two copies in two zones.
The limit is about 1.5 s for reads, when the standby's lease lapses, and 5 s more for mutations, which wait out the clients' leases.

`bench/workloads/room_failure.toml` ran for 300 s on 26 virtual machines: 6 file servers of 8 cores in each of two zones, 2 location servers in each and one at a third site, a backup host and 8 client machines.
It has 40,000 ordinary operations a second, a heavy user who offers 250,000, and continuous backups and checks. The volumes are tiny, so rebuilds measure the cost of a volume and not of its data.
[Where the time goes](where-the-time-goes.md) describes the machines. "Steal" is the share of CPU time that a host withheld.

## Two runs that found bugs

Both cut a zone off for 60 s first, and destroyed a server at about second 170, with the sync site frozen.

| Run | Commit | Longest read of a home after the cut | Finding | Change |
|---|---|--:|---|---|
| 1 | e4979ac3 | 6.0 s | Each takeover wrote a log record synchronously, on the loop that renews leases | [Records are summarized, and the busiest volumes go first](volume-controller.md#a-failover-of-30000-volumes) |
| | | | Reads of two releases took up to 10.7 s. All their copies were in that zone, and clients looked them up only every 4 s | Every 0.5 s while all copies are silent |
| | | | 16,422 standbys stayed in their volume's zone. The other zone's disks looked 91% full, although rebuilds had used equally full ones | One rule for space |
| 2 | fc2591e0 | 3.45 s | **7 volumes stayed unavailable**, and count as `lost_write`. Their server was destroyed while the planner handed them back to it, which leaves one current copy for a moment | [That return was removed](alternatives/return-after-failover.patch), and `status` names such volumes |

No ordinary operation failed in either, and run 1 had no violation. In run 2 the zone's repair was still going on at second 170, so that was not a single failure, and the second kill never came.

## Three runs of commit 5451610a

The order was changed, so that each fault meets a fully protected cell. At second 20, a server is destroyed and the sync site frozen, until 110. A server of the other zone is killed, for good, within a second
of the last standby being in sync. From 140 to 190, the first zone is cut off silently, with its five remaining file servers. Runs 3 and 4 ran at the same time, on different machines.

The p99s are ordinary users' reads / mutations in ms, with the bare round trip's in brackets. They are of the last window of 10 s before the fault, and the first that starts at least 10 s after it.
The longest calls are those of the fault's first 6 s. Times count from the fault.

| Fault | Run | Longest read, s | Longest mutation, s | p99 before | p99 after | Rebuild starts, s | All in sync, s |
|---|---|--:|--:|---|---|--:|--:|
| Server and sync site | 3 | 2.1 | 6.4 | 33 / 124 (32) | 28 / 116 (34) | 12 | 33 |
| | 4 | 2.2 | 6.4 | 51 / 180 (49) | 90 / 324 (89) | 11 | 39 |
| | 5 | **3.2** | 6.7 | 156 / 328 (129) | 115 / 344 (91) | 12 | 46 |
| Second server | 3 | 2.0 | 6.3 | 26 / 152 (33) | 53 / 178 (44) | 11 | 52 |
| | 4 | 2.4 | 6.7 | 28 / 115 (28) | 209 / 1,409 (107) | 11 | 45 |
| | 5 | 2.0 | 6.5 | 84 / 248 (77) | 133 / 274 (138) | 12 | 33 |
| Zone | 3 | **3.8** | 6.8 | 1,130 / 2,130 (659) | 385 / 786 (280) | 11 | 150 |
| | 4 | **5.4** | 6.4 | 54 / 240 (60) | 97 / 279 (78) | 11 | 190 |
| | 5 | **3.7** | 6.8 | 91 / 233 (97) | 137 / 299 (132) | 10 | 162 |

| | Run 3 | Run 4 | Run 5 |
|---|--:|--:|--:|
| Failed ordinary operations, of 12 million | 0 | 0 | 0 |
| Violations; checked results | 0; 23 million | 0; 17 million | 0; 21 million |
| Standbys rebuilt while the zone was away, of 60,054 | 6,600 | 2,200 | 3,200 |
| Every volume in two zones, with no command, after the zone's return | 145 s | 158 s | 143 s |
| Steal: median machine; worst, % | 12; 51 | 14; 55 | 16; 49 |
| Longest read; mutation at any time, s | 11.2; 13.0 | 8.1; 9.7 | 3.7; 6.8 |

The planner spent two minutes of that repair waiting for the zone's destroyed server, as it should. Most of the heavy user's operations failed at the generator's backlog limit.
In run 5, 161 of its mutations ended with an unknown outcome.

**Met:** no failure, no loss, the mutations' 8 s after each fault, the rebuild's start, and the final placement. **Missed:** reads after the zone cut in every run, and after a server's loss in one of six.
**The p99 of 20 ms was missed, and this testbed cannot show it:** the bare round trip's was never below 28 ms in those windows. The reads' p99 follows it, within a factor of two.

The slowest calls of runs 3 and 4 came without a fault. In each, a client machine had over 70% steal and bare round trips of 1.7 to 3.7 s. In run 3, that was just before the zone cut.

## A regression: bulk writes with standbys

Writing the cell's initial files became about four times slower between fc2591e0 and 5451610a. The last column is from run 5's machines, in the order new, old, new.

| Commit | On other machines, s | On the same machines, s |
|---|---|---|
| fc2591e0 | 34 | 27 |
| 5451610a | 69, 69, 131, 135 | 117; over 117, when we stopped it |

Without standbys, `campus_cell` took 42 s, against 38 s with 0.5.0. We did not bisect. The first suspect is 328e7d82, since which heavy commits need the standby's credit, a round trip of 3 ms away.
Whether the rebuilds above are affected is not known.

## What stands in the way

- **Takeovers.** After a server's loss, they were done about 3 s after the fault. After the zone's, each survivor has 6,000 takeovers and 6,000 evictions, and they took 4.6 s on an idle cell.
  In run 4, the server with 58% steal was last, at 6.5 s. The others' longest reads were 2.7 to 4.1 s. A takeover of a whole server's volumes in one record of the database was not built.
- **The rebuild after a zone's loss is slow: 55 to 165 volumes a second, against 250 to 480 after one server's.** On an idle cell it was 180, with no thread over 0.3 cores. So most volumes had one copy until the zone returned.
  One survivor there had 56% steal, and another was 84% idle. A server's 64 permits for short fills are shared by all targets, so we suspect that the slowest target collects them. This was not tested.
- **The surviving zone keeps every primary**, 12,000 on each server, until an operator runs `cellfs balance`. An automatic return needs a handover without the moment of one current copy.

## Wrong guesses and failed attempts

- After run 1 we suspected the two silent location members, and then a lock. It was the log.
- Run 1 left every primary in one zone, so we added their automatic return. That caused the loss in run 2.
- We allowed two minutes for filling the cell, which had taken one. Two cells missed their start and ran no load; the idle figures are from the first. Run 5 waited for its fill.
  We blamed steal, since both had a server with over 35%. The comparison above shows that the code was slower.
