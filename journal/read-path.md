# Cached reads and access checks on one hot volume

The budget for a cached read is 2 to 3 µs above the transport. `cellfs-call-bench DIRECTORY` sends pipelined
calls for 1,000 files of one directory to a file server on 4 CPUs, and divides the server's CPU time by the
calls. An empty call, which only resolves the volume, stands for the transport.

## Which ancestors to check

AFS checks only the file's own directory. Then a user who was removed from the top of a tree can still read
below it by inode number. We require `l` on every ancestor, which costs one inode fetch for each level.

The guess was 150 ns a level. The first measurement said 1.1 µs: each fetch took the volume's shared lock, a
cache shard's mutex and a reference count, and all four threads wrote the same cache lines. An
administrator, who skips the walk, still paid 8.4 µs for a lookup. So a cache of rights would have fixed
only part of the problem, and would have needed its own invalidation. It was not built.

Instead, each event loop has a small cache of nodes with private reference counts (`ThreadNodeCache`),
validated by stamps that only commits write. The walk also skips an ancestor whose ACL equals its child's.

Server CPU µs for each call, on a shared machine. The first two columns are single runs. The last has three,
and includes unrelated changes of other layers, so it does not isolate the ACL comparison.

| Call, directory depth | Shared cache only | With the thread cache | Final |
|---|--:|--:|--:|
| Empty | 1.6 | 1.3 | 1.3 |
| Attributes, 2 | 7.6 | 3.0 | 2.5-2.8 |
| Lookup, 2 | 11.2 | 3.7 | 3.4-3.8 |
| Read 4 KiB, 2 | 11.8 | 7.9 | 6.3-6.9 |
| Attributes, 10 | 16.9 | 4.8 | 2.9-3.4 |
| Attributes with a callback, 2 | 9.7 | 4.5 | 3.3-4.0 |
| Lookup with callbacks, 2 | 15.8 | 6.6 | 5.2-6.4 |
| Attributes, 2, user in 200 groups | 8.1 | 3.2 | 2.4-2.8 |
| Attributes, 2, administrator | 2.5 | 2.0 | 1.7-1.8 |

Being in 200 groups costs nothing measurable. The access check as a whole costs about 1 µs at depth 2 and
1.6 µs at depth 10. That is 4% and 6% of the 27 µs that a call may take at 150,000 calls/s on 4 CPUs, and a
much larger part of these pipelined calls.

## What remains

A lookup with callbacks misses the budget. The likely cause is that all threads lock the directory's shard
of the callback table; this was not profiled. A read's figure includes encrypting and sending 4 KiB, which
the empty call does not, and its data still comes from a shared cache.
