# Callbacks, leases and locks

## Holes in the first draft

These came from reasoning about P1 before any code existed, except where a test is named.

| Hole | Fix | Rejected |
|---|---|---|
| A writer gets no invalidation for its own mutation. If it gives up on one and refetches, a late execution leaves it stale for ever. | Calls carry `abandoned_sequence`; such a mutation counts as foreign | Always invalidating the writer: a mount would wait on the directory lock that its own create holds |
| An invalidation names one entry but ends the directory's callback, so the kernel's other entries can change unreported | Mounts keep the callback for 2 s after the first change, while those entries expire | Permanent name callbacks: every change would go to every client that ever looked |
| A new epoch after a change of groups would forget callbacks under a valid lease | One invalidation of everything | |
| Registering before the read gives callbacks to callers who are then refused. They could delay writers and learn names. | Read, check access, register, then verify the version | |
| A client that renews but never confirms delays every write by a lease | No lease while an invalidation that was listed a lease ago is unconfirmed | |

A later mutation must wait for an earlier one's invalidations. Chaining each wait to the previous one
recurses thousands deep behind a frozen client. Instead each holder records the sequence of its last
invalidation, and a writer waits for at most one sequence of each session.

The simulation (`tests/simulation/fileserver/coherence_test.cc`, 200 seeds) found no stale read. It does
find one when the wait for confirmations, the hold after a restart or the wait before a handoff is removed.
Its clients are models, not the client library.

## A directory that hundreds of clients change

`cellfs-load run bench/calls/shared_directory.toml`: 300 caching clients, 30,000 operations/s on one
directory, 4% mutations. Three alternating runs on a shared machine, no violation. "Always" is the same
code with `is_volatile` never true.

| Callbacks | Server calls in 4 s | Read p99, ms | Mutation p50, ms | Mutation p99, ms |
|---|--:|--:|--:|--:|
| Always | 267,000 | 2.5-3.5 | 2.8-3.8 | 10.6-14.0 |
| Refused for objects that change often | 167,000 | 1.3-1.4 | 1.6 | 5.4-5.9 |

One "always" run had a mutation that waited 5 s; the cause was not investigated. Only changes that break
another client's callback count, and a sole writer is exempt. Counting all changes would make a tree
uncacheable just after it was unpacked (reasoned, not measured).

## After a restart

Holding acknowledgements for 5 s after every start is correct, but needless for a server without caching
clients. One mapped word in the runtime directory records when the last lease on mutable data expires.
Recording that for each volume and session would end the hold as clients reconnect. It was not built: on a
busy server every writer still waits up to 5 s after a crash.

## Locks

Locks are records in the volume, so they need no reclaim protocol or grace period, and the fencing check
is in the write's transaction. The price is one commit for each lock call. Liveness is in memory, for each
file and session. Keeping it for each session alone would preserve a lock that its client has forgotten.

## Truncation: built and removed

The server first sent the new size and last byte with each invalidation, and held changes of a file until
its truncation was confirmed (commit 7dac4de). Through two real mounts, that still let a descriptor read
zeros past the end. The mount now corrects the kernel's size itself, so all three were deleted.

## Opening a file during its removal

Wrong guess: that looking for callback holders inside the removal's transaction was enough. Until that
commit is durable, another mount still finds the file, opens it and then gets `ESTALE`. A two-mount test of
replacement by rename failed in about half of its runs. Now the removal marks the file, and a mount's lookup
that meets the mark runs again after the commit. `AFileThatAMountFindsDuringItsRemovalStaysReadable` fails
on the old server. Keeping every removed file for 2 s would also work, but would delay every freed quota.
