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
sender waited for its 200 ms probe timer, because Linux announces a window after a read only if it doubles. Segments are now at most 30,000
bytes, and the next 11 runs had no such tail. That is weak evidence, and a small program without cellfs did not reproduce the stall.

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
