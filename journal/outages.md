# Outages pause programs

## Problem

One timeout of 120 s applied to callers and to background work alike. When it passed, write-back discarded its queue and
an unlock at close was forgotten. A job lost all output after a 150 s outage, and a lock that nobody held stayed, renewed
by the mount itself. An expired token had the same effect at once.

## Decision

A timeout or an interrupt ends a caller's wait, never the work. Write-back and lock changes run in the background without
a deadline, and wait for a login too. What the server refuses for good goes to `failed-writes`.

Raising the default alone was rejected: `--outage-timeout` and Ctrl-C would still lose data and leak locks.

## What unlimited waits broke

All but the last were found by reading.

| Assumption | Failure | Now |
|---|---|---|
| No retry comes after an hour, when a server forgets an idle session's request IDs | An append whose reply was lost before a suspend executes twice | A mount's results stay 30 days, and it stops resending after 27 |
| One watermark serves a session | One mutation that waits for a dead server pins it. Healthy servers then keep every result, and refuse the user at 500,000. | A watermark for each volume |
| 128 MiB of queues serve the mount | A dead server's files take it all, and every other write becomes synchronous | Each volume may queue 4 MiB regardless |
| An attempt lasts as long as its operation | A server that answers only pings keeps a call after a restore elsewhere | An attempt lasts 60 s |
| Every `close` flushes | A child closes inherited descriptors at `exec`. The first login test hung, because `cellfs login` waited for the writes that waited for it. | `close` waits 1 s for writes of other running processes |

Keeping all results for 30 days was rejected: each `file put` is a session that leaves up to 128, so 4,000 uploads would
use up a user's limit. Giving up after an hour was rejected too: it fails every append that a long crash interrupts.

A revoked token or a disabled user does not pause writes, because no login is to be expected. Path operations fail
with `EACCES` under an expired token, so that a shell in the home directory can still run the login. At first reads on open
descriptors failed too, and the fault campaign showed that this ends a job that reads its input. They now wait, except after a logout.

## Locks

The mount used to know only through which handles an owner had ever locked. RELEASE of one of them dropped all the owner's
locks. It now records the ranges, each with its handle. That also lets it undo a lock that is granted after its request
has failed, and end the effect of a lost lock with its last holder instead of the file's last descriptor.

A descriptor that is open read-write holds the mapping lock implicitly. Its loss failed programs that had taken no lock.
It now fails only stores to a mapping, unless the file has other locks or has had such stores.

FLUSH on every read-only descriptor would release its locks at `close` and not just after, but costs each open one more
request. Holding a lock slightly longer is safe, so `noflush` stays.

## Slow links

A hedge after 100 ms assumes that a reply takes no time to arrive. At 20 Mbit/s, reading 32 MiB from four copies moved 279 MiB.
A read now waits for its server only from the last bytes of a large reply. A fixed tolerance for gaps would either hedge at
1 Mbit/s, where one TLS record takes 131 ms, or delay failover on a campus link. So the tolerance is the transfer's duration so far,
up to 2 s. A read that later large replies have overtaken gets no such credit: a server with a stuck disk still streams from memory.
Probes of a suspect server repeated a 1 MiB read each second, and now read 4 KiB.
