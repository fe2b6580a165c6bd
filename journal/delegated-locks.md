# Locks that a mount grants itself

**Problem.** Each lock and unlock was a commit. A SQLite transaction made 16.4 calls, of which nine were locks, and took as long as on CephFS.
[Keeping a lock after its unlock](serial-mutations.md) had been rejected, because another machine would fail on a lock that nobody holds.

**Decision.** The [exclusive lease](exclusive-lease.md) also delegates a file's locks, and the server recalls it before it answers another machine. `docs/internals/consistency.md` has the protocol.

## Options

These were decided by reasoning. Only the chosen design was built.

| Question | Rejected | Chosen |
|---|---|---|
| Which lease? | The one for pages. Another machine's plain write would wait for a frozen holder, and then take its locks | Its downgraded form, which delays only locks. A page fault upgrades it |
| A lock kind of its own? | A failover during an upgrade can reach a server of 0.6, which would ignore that kind and grant the lock twice | A flag beside the lease. That server recalls the lease anyway |
| What does the server store? | A superset of the held locks. A program that locks a new range each time would gain nothing | The locks of the grant, which no answer uses |
| The transfer | New fields of the release. A server of 0.6 would end the lease and drop the locks | A list of locks that ends with the release. If a server applies only the first, the client sends the rest one by one |
| Two state machines | A release of the pages could overtake the grant of a delegation | One, in which the release waits for that reply |
| When to ask | With the first lock. `flock FILE COMMAND` would pay a release for nothing | From the second lock, inside its call |
| Against thrashing | A backoff counted in locks. One reader a minute would drive it to its maximum, or a busy writer would starve a polling one | No request for 5 s after a recall, and no grant beside another machine's lock |

**The cost.** While a holder is frozen, another machine's non-blocking lock waits up to 20 s, where it used to get an answer at once. So a lease without pages returns after 2 s without use.

An unlock first waits for the writes to other files that name the lock's token. A recall during that wait must still transfer the lock, or the token would end under them.
The server no longer sees SQLite's write lock, so it [clears the index](sqlite-recovery.md) for any delegated connection that it fences.

## A wrong guess: WAL took three calls

We expected the sync of the log and the write-back of the index. `strace` showed a third: before each transaction, SQLite stores a read mark under an exclusive lock, whose end wrote the page back.
A mark means nothing without its reader's lock, so that unlock of a `-shm` file now leaves the page. It is a special case, and we found no general rule that keeps the promise about stores.
Leaving the commit's store in the page too would give one call. It would make each commit depend on the server's recognition of the index, so it was not built.

## Results

Seconds, in three alternating runs on a busy machine, at a round trip of 20 ms. The first row is the peers' comparison script, against 5ce6782. The others were written afterwards, and compare with 0.6.0.

| | Before | Delegated | CephFS |
|---|---|---|---|
| 100 transactions, rollback journal | 33.8, 32.8, 34.4 (1,640 calls) | 11.6, 10.7, 11.9 (525 calls) | 33.5, 35.0, 39.7 |
| 30 transactions and queries, WAL | 7.7, 7.4, 7.2 | 1.5, 1.4, 1.4 | 5.9, 5.8, 5.9 |
| The same, `journal_mode = TRUNCATE` | 13.1, 12.8, 12.4 | 3.8, 3.4, 3.4 | 13.8, 13.0, 14.6 |
| 30 appends under `flock` | 2.0, 2.0, 2.0 | 0.8, 0.8, 0.8 | 1.3, 1.3, 1.3 |

At 1 ms, 300 transactions took 2.5 s against CephFS's 15.6, in one run. Two mounts that share a database (`bench/mount_sqlite.py`, 1 ms) took 88, 35 and 44 ms
a transaction against 64, 62 and 46 before, and with WAL 153, 96 and 117 against 101, 112 and 108. The machine's load explains more than those differences.

## Evidence

`lease_simulation_test.cc` adds a lock to each file, and detects four planted defects as a double grant. Its first version missed a server that recalls nothing,
because the stale lock of the grant excluded the others anyway.

Three processes on two mounts incremented a counter under `fcntl` and in two SQLite databases, in bursts, for six runs of 130 s with killed servers and frozen mounts.
Three runs also moved the volume, and in two of those, two of the three servers ran 0.6.0. Every count was exact, and no program got an error.
