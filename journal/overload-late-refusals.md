# The last causes of late busy replies

**Problem.** After `overload-resets.md`, the test with a storm of 1 MiB reads failed once with 324 ms. Repeating it gave 228 and 317 ms
in 2 of 14 runs. Storms of small calls reached 201 to 229 ms, and storms of 1 MiB writes 2.5 s. We had put the second down to shared
CPUs and the third to physics. Both guesses were wrong.

**Method.** Temporary timestamps in each answer split its time into unread, read and queued. Each loop also logged its CPU time
whenever it was late. A real-time thread on each CPU recorded stalls of the whole machine: six of 42 to 110 ms in 40 minutes, too few
and too short to be the cause. Unless noted, runs had 16 reserved CPUs of a busy machine.

| Load | Where the time was | Cause | Change | Slowest, ms |
|---|---|---|---|---|
| Storm of bulk reads, one server CPU | 244 ms after the read | Full output stopped all input. Each fair turn that found room added another MiB, so the tail was geometric. | Overdue calls are refused while the output waits for the server | 97-317 to 82-159 (14 runs each) |
| The same | 84 ms after it was queued | Reader threads produce replies faster than the loop sends them | A refusal overtakes them, and its connection gets the next turn | To 81-102 (10 runs) |
| `connection_storm` as one user | 200 ms unread | The commit queue's thread runs transactions at nice -10. It stayed on one CPU, whose pinned loop got 2 ms in 20. | It changes CPU every 2 ms, as the log's thread does | 201 and 229 to 108. Others' read p99 13 to 5. |
| Storm of bulk writes | 2.4 s before the server saw it | In one iteration a client serialized up to 512 calls, and sent 256 KiB a connection | A connection transfers up to 4 MiB an iteration, and the generator resends for 500 µs. Not measured apart. | 2,506 to 118. Normal clients: 174 to 85. |

Normal priority for the commit queue's thread also spares the loops, but cost 11% of the replies, and 29% together with changing CPUs (one run each).
The timeout of disk queues went from 75 to 60 ms afterwards, for slack.

One more tail hit a single connection in about one storm run of seven, always with 262 to 275 ms. The server had not been late. In the one case
that we inspected, `TCP_INFO` showed 264 ms limited by a receive window of 75 KiB, with loopback's segments of 60 KiB. We infer that the
sender waited for its 200 ms probe timer, because Linux announces a window after a read only if it doubles. With segments of at most 30,000
bytes, the next 11 runs had no such tail. That is weak evidence, and a small program without cellfs did not reproduce the stall.
We had assumed that the limit costs nothing, but one stream on loopback fell from 1,106 to 943 MiB/s (medians of five alternating runs). At 32,700
bytes, two of which fill a 64 KiB packet, it gets 1,023, and that is the limit now. Networks with an MTU up to 9,000 are not affected.

Rejected by reasoning: holding a read's permit until its reply is sent. It would stop replies from piling up, but does nothing when the
link is what delays them, and would halve the parallelism of a reader who has competition.

## Replies under overload

With 1,000 overloading users, `send` took 21% of the CPUs and `recv` 4%: each mutation's reply had a system call of its own. Three
alternating runs on a quiet machine, with `alternatives/overload-batching.patch`. Thousands of correct replies a second at 450 offered:

| Variant | 1,000 users | Storm of one user | Kept |
|---|---|---|---|
| Before | 119, 124, 137 | 89, 87, 85 | |
| A heavy user's reply waits for the turn that its connection already awaits | 141, 144, 174 | 89, 87, 95 | Yes |
| And at least 16 credits instead of 8 | 155, 177, 161 | 91, 95, 76 | Yes |
| And turns of 200 µs instead of 100 | 153, 172, 177 | 96, 101, 91 | No: within the noise, and one busy reply took 275 ms |

The others' p99 did not change beyond its noise. A storm gains nothing, because its cost is the 2.6 million calls a second that are refused.

Giving their discarding 7% of a thread instead of 15% raised a storm's replies from 126 and 132 to 146 (single runs, 22 reserved CPUs), and was kept.
Resetting backlogs over 2 KiB instead of 16 gave 128 alone, and 141 and 118 together with it, so it was not.

## Together

Three alternating runs of c726d26 and e416d15 on a quiet machine. They include `overload-shared-files.md`, and the work on cache misses and saturation.

| Scenario | Figure | Before | After |
|---|---|---|---|
| `shared_files` | Others' mutation p99, ms | 324, 303, 141 | 4.2, 4.9, 4.9 |
| `many_users` | Replies, thousands a second | 118, 115, 142 | 185, 187, 165 |
| `storm_one_user` | The same | 87, 70, 92 | 127, 119, 125 |
| | Others' mutation p99, ms | 10.8, 13.7, 9.0 | 6.0, 6.8, 6.1 |
| `storm_bulk_writes` | Slowest busy reply, ms | 4,553, 1,774, 1,551 | 158, 165, 191 |
| | Others' mutation p99, ms | 19.5, 16.9, 15.7 | **23.6, 16.6, 22.5** |

The last row got worse, and is over the limit in two runs. The storm now delivers more of its calls; we did not trace it further.
