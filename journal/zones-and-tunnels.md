# The main job and a zone's power cut, between machines

## Questions

One machine has no real network queue, and its servers share one disk. So these need separate machines:

1. Does the main job with standbys keep other users' p99 within 1.5 times that of the same run without the heavy user, or within 20 ms?
   [Earlier runs](separate-machines.md) missed that, but their controls were overloaded themselves.
2. With two zones a few milliseconds apart, at peak load, does any operation fail or any write get lost when one zone loses its power, and when a server is destroyed later?
   Does protection return with no command?
3. Does a rebuild get faster when more servers' disks share it?

[Scaling](../docs/internals/scaling.md) has the methods and the last runs. The machines are virtual, on shared hosts, and joined by software tunnels.
"Steal" is the share of CPU time that a host withheld. Latencies are ordinary users' p99 in ms, as reads / mutations. All runs together took 125 core-hours.

## The main job

The first control had half of the ordinary clients and rate. Its p99 was 60 / 102, with a bare round trip's of 34. At a quarter of the rate it was 13 / 37, so we kept that.
The load was only part of the cause: within one run, the p99 of single seconds went from 6 to 262 at a constant rate, and followed the bare round trip. One client machine had 37% steal.

Release 0.7.0, in the order run. A standby's machine with 28 to 37% steal was replaced after the first pair.

| Run | Others' p99 | Bare round trip's p99: to clients / standbys | Server's steal, % | Slowest first response, ms: others / heavy | Heavy user, 1000/s | Maintenance MB/s: mean / worst 10 s |
|---|---|---|--:|---|--:|---|
| Control | 13 / 37 | 7 / 20 | 9 | 108 | | 99 / 81 |
| Heavy | 20 / **63** | 19 / 21 | 16 | 132 / 315 | 19 | 48 / 28 |
| Control | 16 / 53 | 15 / 16 | 18 | 136 | | 95 / 75 |
| Heavy | **38 / 1,966** | 28 / 35 | 14 | 2,278 / 2,262 | 12 | 32 / 8 |
| Control | 29 / 59 | 23 / 13 | 9 | 170 | | 109 / 86 |
| Heavy | 21 / **340** | 20 / 21 | 17 | 728 / 726 | 19 | 58 / 35 |
| Control | 24 / 52 | 19 / 15 | 11 | 162 | | 101 / 91 |
| Heavy | 18 / 42 | 13 / 9 | 6 | 122 / 514 | 28 | 56 / 37 |

**The two long tails were stalls of the server's virtual disk.** In the worse run it was over 90% busy for most of 50 s, while it moved under 50 MB/s. In its worst seconds it completed 0 to 35 syncs, against
the usual 1,000. The controls moved 60 to 140 MB/s without a stall. We suspect another guest of the host. But both stalls came in runs with the heavy user, and we did not prove that it played no part.
Three more such runs, at 53ba01fa on other machines, had none.

So one of four pairs met the target at 0.7.0, and two of three at 53ba01fa. We do not attribute that difference to the code. A pair's ratio ranges from 0.5 to 2.1 without stalls, and mostly follows the steal.
The heavy user never saturated the server's CPUs: the link's window held it back, and the network threads used about one of their four cores.

## Zones

All runs have the same faults. The first two had 100 data volumes for each server instead of 60, which filled the survivors' disks of 8 GiB during the last rebuild.

| Run | Commit | Servers | Worst file server's steal, % | Power cut: longest read / mutation, s | Protected after the return, s | Destroyed server: longest read / mutation, s | Rebuild ends after, s | Rebuild MB/s: mean; best 10 s | Failed ordinary operations |
|---|---|--:|--:|---|--:|---|--:|---|--:|
| 1 | 0.7.0 | 6 | 17 | 4.8 / 6.4 | 163 | 2.2 / 6.3 | 138, after the load | 38; 110 | **18,023** |
| 2 | 0.7.0 with the fix below and more fill permits | 6 | 28 | 4.0 / 6.4 | 170 | 1.9 / 6.3 | 150, after the load | 28; 96 | 0 |
| 3 | 6eb07411 | 12 | 25 | 4.4 / 6.6 | 136 | 2.1 / 6.3 | 31 | 126; 190 | 0 |
| 4 | 1571dc4e | 6 | 56 | 5.4 / 6.4 | **Not within 220** | | | | **30,362** |
| 5 | 1571dc4e | 6 | 45 | 7.4 / 7.1 | 204 | 2.0 / 6.3 | 106, after the load | 35; 72 | 0 |
| 6 | 54870c63 | 6 | 32 | 3.5 / 6.5 | 137 | 2.0 / 6.4 | 82 | 41; 117 | 0 |

Only run 4 had violations. Runs 1 and 2 ended with 11 standbys in their volume's zone, for lack of space in the other. In run 5, the user with 10,000 operations a second had 119,000 failures.
The two sizes differ in their commits and machines too, and one of run 6's two receivers had 28% steal. So the factor of three between their rates is rough.

### A rebuild blocked all writes to a nearly full disk

In run 1, mutations on both receivers went unanswered from 34 s after the fault until the load ended. We first suspected the cap on the disks, but one moved only 65 of its 100 MB/s.
Its metrics showed 0.7 GB available, and 0.9 GB of garbage. So all available space was garbage, and users had to wait for the cleaner. Two rules then starved them:

- A transfer could use an eighth of the reserve, and users and a standby's commits none. So the transfers took every byte that the cleaner freed.
- Reservations were subtracted from the space that is free at once, although garbage could back them. One large reservation thus blocked all writes until that much had been cleaned.

The cleaner leaves a sixth of the live data as garbage, so by calculation this affects any disk that is over about 86% full.

| Option | Verdict |
|---|---|
| Give transfers the same limit as users | Not built. Both would still stop at that limit, and compete for each freed segment |
| Charge all transfers to one account of the cleaner's throttle | Not built. Its allowance is for each checkpoint, which could cap a transfer at 25 MB/s while space is not yet short |
| Reservations count against free space plus garbage, and a transfer waits for the cleaner once users have under half a reserve | Chosen. `space_test.cc` has a test for each half, and both fail without it |

Run 2 repeated run 1 with that fix. Nothing failed, and the rebuild's median p99 was 36 / 131. **The transfers now pay instead.** Once only half a reserve was available, which is 93% full on these disks,
the rebuild stood still for 35 s, until the load ended. On a disk of 12 TB, that margin is 4 GiB.

In run 1, the blocked server also lost its leases for a moment, and 6,800 of its volumes failed over. We did not find out why. It did not recur.

### Writes waited while standbys moved back

Each write waits for the catch-up after a standby's move, and that catch-up queued behind other transfers. The mutations' p99 was 0.9 to 2.1 s for 25 s in run 2, and 1.5 to 2.4 s for 25 s in run 3.
With [other threads](pauses-and-rebuilds.md), the p99 in run 6 was 260 to 580 ms, against about 200 before the moves. The slowest write still took 2.8 s.

### A catch-up that nearly stopped

In run 4, one returning server had 56% steal, and one survivor 48%. The cell caught up 30 volumes a second, against about 200 in the other runs. Healthy servers were nearly as slow as the starved ones,
although they had idle CPUs and their own fill permits. The survivors logged about 50 fills each that failed with "dump has ended", so a slow receiver probably lets its dumps expire. That does not explain the healthy pairs.
We suspected a regression, but run 5 had the same programs and the usual rate, with a starved survivor and no starved receiver. **The cause is open.**

Our script then destroyed a server although 21,000 standbys were out of sync, which is a second failure. As the manual says, its 7,615 volumes without a current standby waited for an operator, and `cellfs status` named them.
The checker counted 9,961 `lost_write`s, and each of its examples is a volume that was unreadable after the run. The later runs waited for protection.

### Still slow

- While the zone was away, the survivors rebuilt only 1,000 to 3,800 standbys in 30 s.
- The returning servers fetched nearly all data again, because a catch-up starts from a base that advances every 10 minutes, and the cell was younger. An older cell should be faster; that was not measured.
- Filling a cell through one user made only 1,700 to 5,500 files a second, with standbys 2 to 4 ms away.

## The small cell, before and after

This comparison of `morning_peak_small.toml` was in the manual until 0.8.0.

| Alternating runs | 4ceb03b, three runs | 2be9e1f, two runs |
|---|---|---|
| Failed operations of ordinary users, of 590,000 | 45,860 to 47,244 | 0 |
| Uncached software readers' p99 in the last 10 s | Failures | Under 25 ms on every server |
| Slowest read of a read-only copy | Failures | 1.4 and 1.5 s |
| Uncached software readers' calls for each operation | 2.5 | 1.01 |
| Caching software readers' calls for each operation; for each miss | 3.3 to 3.4 | 0.81; 1.11 to 1.12 |
| 150 moves | 31 to 32 s, ending after the load | 1.5 s |
