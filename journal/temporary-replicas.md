# Temporary read-only copies

## Problem

In the morning peak on 108 machines, the seven servers with popular copies stayed congested for minutes while a typical
server was nearly idle. Scheduling orders that queue, and clients can choose among copies, but four links carry only
four links' worth. Nothing moved the demand.

## Measuring

- **Load by volume.** The sample of `cellfs top` costs hash lookups for each call and a system call for each connection, so it
  cannot stay on. `LoadMeter` subtracts each call's cost from a thread-local counter, and takes a lock once in 128 KiB of
  cost, about 32 small reads. Its overhead was not measured.
- **Saturation** is three or more users waiting for credit. That needs no configured link speed and covers the CPU. One heavy
  user plus maintenance count as two, so an overloading user is not spread over the cell. The price: machines that share one
  identity get no copies either. A saturated disk is not detected.
- Reports go to every member twice a second and stay in memory. Through the log, an idle cell would write for ever.

## Designs

`location_simulation_test` runs the real policy and database against a fluid model: 60 gigabit servers, 12 volumes of 100 MB
on 8 of them, Zipf exponent 2, and demand of 16 links for 200 s. A fill gets 30% of a saturated link. Means of 5 seeds.
"Collateral" is the saturated time of servers that had no copy.

| Design | Unserved GB | First copy, s | Relief, s | Collateral, s | Copies |
|---|--:|--:|--:|--:|--:|
| No temporary copies | 260.8 | | never | 0 | 0 |
| Sync site doubles; the read-write server fills all | 34.0 | 14.6 | 40.7 | 93 | 31 |
| Sync site adds one at a time | 19.5 | 5.1 | 27.7 | 112 | 20 |
| **Sync site doubles; each holder fills one** | 15.8 | 5.5 | 17.3 | 32 | 28 |
| Each saturated server copies its hottest volume to a random server every 3 s | 10.6 | 4.5 | 13.2 | 43 | 35 |

I expected the central design to win everywhere, and my first test asserted that. The local one is 4 s faster, because it waits
neither for fills nor for clients to shift. I kept the central one for what happens at three times the *cell's* capacity: it stops
at 78 copies, while the local one has made 280 after 200 s, for 0.7% less unserved demand. The test now asserts those
two differences. The alternatives exist only in that test.

The source of a fill matters more than the step size. Catching up from the read-write server, as configured copies do, misses the
10 s target by itself. Fills also bypass maintenance's CPU budget and disk account, which are smallest just when they are needed.

## Releases and removal

Staging a release on 28 more copies at once would take most of the source's link from the configured ones. Leaving them out would
send all readers back to four servers at each release. So they are staged after the configured copies, for at most 0.5 s. One that
misses this refuses reads until it has caught up.

The policy remembers what a copy carried at saturation, and keeps enough copies for the present load at half of that. A new sync site
lacks the figure and halves the copies in each idle timeout.

## On a cell

One shared machine of 32 cores, with other work on it. Every run is listed.

`hot_release.toml --network gigabit`: at 3 s, demand rises to 5,500 reads a second.

| Temporary copies | Load average | Failed reads | Recovery | Release, s | 150 moves, s |
|---|--:|--:|---|--:|--:|
| On | 21 | 0 | New copies serve 6 s after the rise; p99 under 25 ms after 14 s | 0.07 | 2.6 |
| On | 110 | 0 | Second doubling 5.5 s after the first; backlog gone after 31 s | 0.12 | 3.8 |
| On, `file-7` starved, one host group | 87 | 0 | Backlog to the end | 0.94 | 2.9 |
| Off | 112 | 61,772 | None | 0.13 | 3.5 |

`morning_peak_small.toml --network packet_limited` needs 2 GB/s through the software router. The machine was the bottleneck in every run
(the generator's p99 lag was 0.5 to 1.6 s), so these show no gain, and do not exclude a loss. They need repeating on idle machines.

| Temporary copies | Load average | Failed `launch` operations | 150 moves, s |
|---|--:|--:|--:|
| On, `file-7` starved | 72 | 369,223, and 11,163 on homes | 17.3 |
| On | 102 | 602,504 | 8.0 |
| Off | 154 | 370,778 | 4.7 |
| On | 89 | 336,237 | 6.5 |

Each run with temporary copies added only 4 to 7, probably because the lack of CPU time made every server look saturated.

The starved server was a fault of the testbed, which had pinned it on the router's CPUs. It exposed two faults of the policy:

- A slow server reports a low load, so it was chosen to fill another copy, which never served. Among saturated holders, the
  policy now prefers the *highest* load. In the simulation, whose servers are equal, unserved demand went from 13.3 to 15.8 GB.
- Its temporary copy added almost no capacity, while mutations of its homes took seconds. A copy now leaves a server that stays saturated for 3 s
  under a third of the median holder's load.

## Moves

The 235 s for 150 moves did not recur, with or without temporary copies. I did not isolate the cause; the link and disk schedulers
were replaced before my first run. Two changes let waits for clients overlap: a move returns its transfer permit before it breaks
callbacks, and `balance` and `drain` run 64 jobs instead of 16. Their own gain is unmeasured, because the load tool runs 8 moves at a time.
