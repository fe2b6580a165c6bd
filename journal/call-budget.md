# Where a call's microseconds go

**The target of 150,000 calls a second on 4 cores is missed, and no change here made a call cheaper.** It allows 26.7 µs a call. [The cost of a mutation](mutation-cost.md) has the gains below the RPC layer.

## The profile of 0.6.0

Samples of the server's four CPUs, classified by their stacks, in µs for each call of any kind. The machine is a virtual Xeon without hardware counters, whose other CPUs were busy. Each column is one run.

| Part | `night_capacity` at 85,000 | `peer_mix` at 140,000 |
|---|--:|--:|
| Kernel: `send` | 3.5 | 2.3 |
| Kernel: the client's receive path and wake-up, which loopback runs within `send` | 4.7 | 2.5 |
| Kernel: `recvmsg` | 2.2 | 2.1 |
| Kernel: `epoll`, system call entry, interrupts and faults | 2.1 | 0.9 |
| TLS records and their buffers | 2.0 | 1.3 |
| RPC: polling, turns, admission and answers | 3.4 | 2.5 |
| RPC: credits | 0.9 | 0.6 |
| Read handlers | 3.8 | 2.3 |
| Mutations, on the loops | 5.0 | 4.0 |
| Protobuf, allocation and copies without a complete stack | 3.0 | 2.2 |
| The log | 1.7 | 1.2 |
| Checkpoints and cleaning | 2.1 | 0.9 |
| Backup, check and the volumes' thread | 2.3 | 0.1 |
| **Total** | **36.7** | **22.9** |

## The roofline

The kernel and the cipher take 14.5 µs, and the handlers, the log and background work 14.9. If the RPC layer, protobuf and all allocation cost nothing, four such cores would serve **136,000** calls a second
of `night_capacity`. The profile's total allows 109,000, which is 80% of that. So 150,000 needs fewer packets or a cheaper storage layer, and no work on messages can reach it.

On a quiet EPYC, a saturated server needed 39 to 41 µs and completed 89,000 calls a second. Its kernel was slightly cheaper, and its handlers about 40% dearer.

**Handshakes limit this workload first.** Its 5,000 clients connect within the warm-up of 3 s. Each costs 0.8 ms, mostly in OpenSSL and the token's signature, which is a third of four cores in that time.
That leaves time for about 85,000 calls a second, and a faster schedule begins with a backlog. At 80,000 on the EPYC, the first second's p99 was 475 to 2,163 ms in four runs, and each had failed operations.

## Tried

| Change | Expected, µs | Measured | Kept |
|---|--:|---|---|
| Together: read replies in an arena on the stack; the thread's CPU clock read at most every 400 µs; only the key schedule's ends prefetched; the user's state prefetched before `recvmsg` | 0.7 | 37.04 µs of the loops against 37.08 | No |
| Each reply sent at once, instead of after the slice | | 36.97 against 37.08 | No |
| Handshakes keep half of a loop until light calls wait 5 ms, instead of 1 | | 135 and 1,209 failed operations at 80,000, against 436 and 1,497 | No: within the spread |
| Connections balanced between loops | | Slower: see [cpu-division](cpu-division.md) | No |

The first two rows are interleaved by the second, at 70,000 calls a second. A loop that has time to spare polls more often, which hides savings, so they exclude only a large gain. On the EPYC, saturated and with a contended host,
the first row completed 57,600 calls a second against 58,500. `alternatives/cpu-division-variants.patch` has the switches.

## Not built

| Candidate | Its part of the profile |
|---|---|
| io_uring | `epoll`, finding descriptors and entering system calls are 1.4 µs, of which it could save a part. It gained nothing [before](rpc-transport.md), and a multishot receive would read a heavy user's calls before their turn. |
| Cached reads without messages | Encoding and answering are 0.5 µs, and the replies' share of protobuf about as much. The handlers' time is cache misses on nodes, routes, ACLs and blobs. |
| Fewer grants | Credits are 0.9 µs, and the round trips for writes about 1 (inferred). They enforce the limit on busy replies ([light-calls](light-calls.md)). |
| ThinLTO in the default build | The packages have it, with a profile, for 2 to 5%. Every relink of the server would pay for it. |

## Where it stands

On the Xeon, with reserved CPUs and a disk that other work shared. The programs have the [division of CPUs](cpu-division.md) and the cheaper commits. Latencies are the p99 in ms, as reads / mutations.

| Run | Result |
|---|---|
| `peer_mix` at 140,000 for 6 s, alternating | 3.6 / 10.4; 3.6 / 6.6; 3.6 / 10.1. 0.6.0: 2.7 / 5.1; 2.9 / 10.2; 3.0 / 17.9 |
| `peer_mix` at 165,000 | 5.1 / 9.0; 6.5 / 10.9; 7.0 / 11.1. The last two are invalid, with 503 and 295 failed operations |
| NFS-Ganesha, one run each, minutes earlier | 85,500 with 96 connections, and 118,900 with 960. Beside it, `peer_mix` missed 20 ms even at 98,000, with 2.6 / 36 |
| `night_capacity` at 85,000 | Invalid: 2,139 failed operations, with the first two seconds' p99 at 60 s. From second 3, mutations have 9 to 22 |

So `peer_mix` reaches 1.2 times Ganesha in every run of its series, and not twice. We infer that the failures are clients that connect late, because handshakes and their catch-up get a tenth of a busy loop.
That share is the next thing to change, with `mass_start` as its check.

## Eight cores

On the quiet EPYC, an overloaded `night_capacity` completed 189,000 calls a second on 8 cores, at 37.8 µs each, and 89,000 to 91,000 on 4. That is 2.1 times, because backup and check cost the same.
These are completed calls of single runs, not goodput. No single thread was a bottleneck: the log's used 0.30 of a CPU, and that of heavy commits 0.17.
The generator needed 13 of the other 24 CPUs, with its checks, so it was left unchanged.
