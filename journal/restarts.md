# Restarts under load

On 105 machines, a rolling restart failed 207 operations, and one server never recovered from a power cut
(`scale-out.md`). I blamed the 5 s for which a new process holds acknowledgements. That was the smaller cause.

The figures here are from a model of the campus cell's busiest servers: 6 four-core file servers with about 9,000
connections each, and 11,500 clients on 7 machines. All servers restart in turn within 5 s, and later lose power together
for 9 s. Each row is one run, and machines differ between rows unless stated, so only large differences count.

## Recalling callbacks

| Option | Verdict |
|---|---|
| Stop renewing leases, and exit after one | Not built. Every stop takes 5 s. |
| Pass the callback table to the next process | Not built. It needs a stored format, valid across upgrades. |
| One invalidation of everything for each session | Not built. It also ends release callbacks. Reading the client showed that it missed a volume whose first reply was still in flight, which was a bug of its own. |
| **Invalidate each cached read-write volume, as a move does; grant no more; exit when all have confirmed or expired** | Chosen. No protocol change. |

The recall took 23 to 454 ms. The server goes on serving while it waits for an unreachable client, so no writer waits for
that lease. It then retracts the lease horizon, but only to where it found it: a planned restart just after a crash must
keep the crash's hold. The coherence simulation finds stale reads if the wait for confirmations is removed.

With the recall alone, calls still waited up to 12 s. The servers accepted 2,000 to 4,000 connections a second and completed
200 to 1,100 handshakes, on the 1.6 cores that the network's tunnel left them.

## Admitting the clients again

| Change, each on top of the recall | Worst second's read p99 in the rolling restart: caching homes; uncached; copies | Verdict |
|---|---|---|
| None | 4.9; 9.7; 7.0 s | |
| Handshakes get 70% in place of 20% for 20 s (`alternatives/restart-handshake-share.patch`) | 3.4; 10.1; 7.3 s | Not kept |
| **Readers of copies defer reconnecting while another copy is connected** | 2.3; 4.0; 5.3 s | Kept |
| Both (these three rows used the same machines) | 2.4; 3.3; 4.4 s | |
| Deferral, with the share of 50% enforced (`alternatives/enforced-handshake-share.patch`) | 18.1; 8.7; 11.5 s | Rejected |

The larger share hardly raised the handshake rate, and the reason looked like a plain bug. Each light user starts one
burst behind the fair queue's virtual time. Thousands of them can fill a thread without advancing it, and a flow with a
fixed share then gets nothing: 1 turn in 10,000 in a unit test.

Enforcing the share made recovery worse. After the power cut, on the same machines, `file-4` refused 43,000 calls a second
in place of 2,000 to 3,000, and completed no more handshakes. The cell was still recovering after 25 s, against 17 s. A newly admitted client brings its
whole backlog, so admitting clients faster than the server clears backlogs only turns answers into refusals. The
starvation is admission control: handshakes proceed whenever the admitted users leave time. It stays while their calls are close to being shed (`saturation.md`).

## A crash in the clients

In two of these eight runs, one client process died with SIGSEGV. Two local runs under AddressSanitizer found nothing,
because local cells use numeric addresses. A core file showed `pthread_detach`, called for the thread that resolves a host
name. My reading is that the thread exited and unmapped its stack between two steps of that function. The thread now
cannot exit until it is detached. No test reproduces the race.
