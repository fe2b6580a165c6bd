# Late first responses on a full link

Found by the independent test of overload, and by simulations of P5. **Open.**

| Symptom | Cause | Change in `../alternatives/full-link-responses.patch` | Result |
|---|---|---|---|
| A call without credit is busy after 40 ms, also if its server has stalled | The protocol cannot refuse calls that were not sent | Credit frames say whether the server is busy, and only then does a client refuse | Simulated figures are about unchanged |
| A 1 MiB write has no response for 1.2 to 4 s at 200 Mbit/s | The server admits it by its header, but says nothing until the rest has arrived at its user's share | The server reports the admission | 94, 103, 138 and 278 ms on a busy machine |
| 387 to 553 ms at 10 Mbit/s | Windows drain at 3 MB/s until a slow round has ended | The drain waits 200 ms until the link has proved faster | 159 to 197 ms, and 339 at 5 Mbit/s |
| Light users' p99 is up to 180 ms beside 2,000 readers with jitter | One short round grows the window before the last growth shows | Growth follows the decaying maximum of the delay | 36 to 65 ms over 40 seeds, for 6% of the readers' rate |

**Why it is not applied.** It has had no run of `retry_storm` on a quiet machine. On a busy one, that test fails with and without the patch: busy replies take over 200 ms,
and some runs leave about 200,000 results unverified (four of seven with it, one of nine without). The other tests of time limits passed.

**Failed attempts.**

- A refusal frame for each episode of unmet demand (`../alternatives/refusal-notices.patch`). With 5,000 users at a packet limit, the slowest first response rose from 215 to at least 368 ms.
- Finishing begun uploads first (`../alternatives/uploads-first.patch`). It cost a third of the throughput at 200 Mbit/s, and starved light users at 20.
- Always pausing a small window's drain slowed healthy streams after 200 clients had died.
- Shrinking the windows to an eighth helped at 5 Mbit/s only after the first seconds, and would throttle clients whose delay is no queue.

Nothing was tried for thousands of idle clients that start at once: their first packets precede anything that the server can tell them.

**Tests.** `FirstResponseKnownIssueTest`.
