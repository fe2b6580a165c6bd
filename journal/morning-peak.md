# The morning peak's remaining causes

At 7e9d264, one slow server never recovered from the reconnects, reads of copies took up to 6.1 s, and caching readers sent 1.68 calls
for each miss (`separate-machines.md`). `docs/internals/scaling.md` of commit 10d23c6 has the final figures.

## The server that never recovered

The first guess was a lack of CPU time for handshakes. But `file-23` used 0.55 cores, and delivered 9 to 11 MB/s both before and after the
reconnects. Its bare round trip had a median of 15 to 20 ms, and the minimum link window of 128 KiB in 15 ms is 9 MB/s. The window had taken
the host's delay for a queue. Two mechanisms in the client then raised the demand:

- Every miss of a block was sent, although an earlier one was still waiting. Replies to the homes' owners rose from 2.2 to between 5 and 7.7 MB/s.
- Occasional readers of copies kept returning. They took 1.8 MB/s, partly in replies that a hedge had already made useless.

`bench/delay_loopback.py NAMESPACE 1 --jitter-ms 18` reproduces it with one server, 216 `desktop` and 1,000 `interactive` clients, 2,300 calls a
second, and a burst of 5 s. Single runs on a busy machine:

| | Failed operations | Recovery |
|---|--:|---|
| a3617b3 | 127,989 | None |
| Concurrent misses share a call | 129,227 | None |
| Also windows that allow for jitter (`scheduler.md`), and renewals of a busy server's expired lease | 0 | Within 10 s |

I expected shared misses to help by themselves. They did not, because the caching clients got almost no grants at all. Their gain on top of the
scheduler's fix, and that of the renewals, was not measured. Misses are shared only while the server is busy: a reply without a callback answers nobody else, and would double the others' latency.

## Reads of over 2 s

The slowest read of each window took 2.0 to 2.4 s, which suggested timers, not a queue. A server announces a large reply before it has a
grant for the bytes. The client counted that as progress, allowed a gap as long as the previous transfer, up to 2 s, and then its hedge delay of 0.3 s.

| Longest gap | Thirty readers behind one uplink: bytes for each byte |
|---|---|
| 2 s | 1.10, 1.04, 1.09 |
| 300 ms | 1.12, 1.10, 1.06. It also hedged the unit test's slow transfer. |
| **500 ms**, with a later scheduler | 1.07, 1.08, 1.06 |

Four further changes were measured only together, in the whole cell:

- The delay before a read moves to an unhealthy copy no longer adds to that gap, and is 1.2 s instead of 1.5.
- An occasional reader avoids a server whose large reply lost to a hedge.
- A read prefers a connected copy until 16 reads have bypassed the preferred one, and hedges from a reconnect after 800 ms. Before, a slow handshake
  started the next after 300 ms, and `file-23` went from 4,400 to 6,300 connections. The longer delay at first applied to every later reconnect,
  which made reads wait 800 ms for a frozen server. It now ends 5 s after the random reconnect delay.
- The read-write server was asked before the sixth copy, and is now asked after all.

## Calls for each miss

Of `lab`'s 10.3 million calls, 2.6 million checked the release and 1.3 million renewed leases. A check at another copy also ended all cached rights.

| Option | Verdict |
|---|---|
| A lease of a minute for releases | Not built. A frozen copy would hide a release or a revocation for that long, instead of 5 s. |
| Renew in the background, in the lease's last tenth | Not built. It has about the same call count as the next row and no waiting hits, but its calls need no credit. |
| **No renewals. A miss confirms the release in its own call, and a hit after the lease waits for a check.** | Chosen. Every reply has a digest of the caller's groups, so any copy confirms the rights. |

The price is one round trip in 5 s for a reader who only hits. **The tool now counts that operation as a miss**, so compare the call counts and not only the
ratios. Sixteen servers, 300 clients of each group, 100 s with releases and reconnects:

| | Before | After |
|---|--:|--:|
| `lab` calls; for each miss | 181,272; 1.34 | 140,064; 1.03 |
| of which checks; renewals | 28,354; 9,993 | 5,072; 1,677 |
| `login` calls; for each miss | 16,414; 3.6 | 10,366; 1.06 |
| In the whole cell, `lab` calls | 10.3 million | 6.9 million |

A release that changed a directory dropped its listing, and a congested server's readers then looked its names up singly. `login` rose from 400 to 13,000 calls
a second. Such a directory is now listed again at the first miss.

## The whole cell

| | 7e9d264 | 2be9e1f | d722403 |
|---|---|---|---|
| Two location servers frozen | Yes | No, by an error in my script | Yes |
| Temporary copies of the most popular volume | 15 | 0 | 12 |
| Failed ordinary operations that no fault explains; all | 9,368; 345,260 | 0; 61,833 | 0; 56,900 |
| Slowest read of a copy | 6.1 s | 8.5 s | 3.3 s |
| Of 2,099 windows: over twice the median; over the absolute limit | 125; 269 | 120; 154 | 66; 40 |
| Slowest busy reply | 484 ms | 2,915 ms | 575 ms |
| Steal on file servers, median and maximum | 6, 46% | 1, 13% | 1, 16% |

The later runs had much quieter hosts, so only the reproduction above shows the recovery of a very slow server. At 2be9e1f, at least 54 of the failures preceded the freeze. The tool
excused them, because it does not know when an external fault occurs.

The run of 2be9e1f had no temporary copy for the same reason as that of ce8afa8: the disks were 90.5% full. That had been treated as a fault of the testbed. It is the product's: a server with
a free terabyte refused 13 MB. It now takes a copy that fits twenty times below 98%. The run does show the cell without such copies: four servers stayed saturated, and recovered from the releases and reconnects within 25 s.

## Small cells

| Testbed | Commit | Result for `morning_peak_small.toml` at a quarter of its rates |
|---|---|---|
| 18 reserved cores | 4ceb03b, at a fifth | 20 failures, and a p99 of 9.4 s. So I raised the rate. |
| 18 reserved cores | d4d3581 | No failure; slowest read of a copy 1.6 s. One earlier run never finished, because of a scheduler bug that was fixed meanwhile. |
| Separate machines at 250 Mbit/s | 2be9e1f with the later client and placement changes | No failure; slowest read 2.5 s, before the first temporary copies served |
| Three machines of 8 cores, each with the whole cell | d722403 | No failure, but p99 of 12 to 18 s, and recovery only in the last 10 s. The generator lagged by over 1 s, and two runs were invalid. |
| The same | 4ceb03b | 24,000 to 32,000 failures |

Those machines were too small, and offered under 40% of `cell_overload_small.toml`. They did show that clients that are themselves short of CPU time send
1.2 to 1.6 calls for each operation. I suspect hedges, since such a client finds every server slow and none congested.

## Still wrong

- Reads take over 2 s in the first two seconds after 8,000 clients reconnect, and can before the first temporary copies serve.
- The windows over the limits are mostly those of a few slower machines, of the heavy user's server, and of the first saturation. Copies are added only after users wait, and nothing moves homes off a slow machine by itself.
- A release still costs each reader two lease calls for each server, and a check for each volume.
- After an overload, new operations wait behind the clients' backlog, which drains at the full rate.
- The small cell was not repeated on reserved cores at d722403. The runs of 4ceb03b omit the workload's `host_group` line, which it does not know.
