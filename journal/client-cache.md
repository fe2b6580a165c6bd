# The client's cache

## Problem

A cache under callbacks is wrong if it keeps a reply that an invalidation or the client's own mutation has
overtaken. It must also be small, because a load generator holds thousands in one process.

## Ordering replies and invalidations

Only the last option was built.

| Option | Verdict |
|---|---|
| Keep recent invalidations, and compare their sequence numbers with each reply's | Exact. Needs a history for each server, and a second mechanism for own mutations, new epochs, moves and abandoned mutations, which have no sequence number. |
| Register each call in flight, and mark it when an invalidation arrives | A lookup or listing does not know its inodes until the reply. |
| Record when each inode and volume was last invalidated, and give no callback to a call that started earlier | Conservative, and one comparison covers every case. Ending all callbacks of a volume is one store. |

The price is an occasional uncached reply. An evicted inode passes its times on to its volume. Without that,
a late read could bring back the version from before the client's own write.

Data and entries are tied to a data version, not to a callback. So they can be stored from any reply, survive
restarts, moves and releases, and need no invalidation on disk.

## Costs (measured; the time on a shared machine)

A client takes 520 bytes, plus 592 for each server without its connection, 304 for each volume and 352 for each
cached inode. A cached `get_status` took 250 to 340 ns. It allocates two coroutine frames and reads the clock twice,
and was not tuned.

| Calls, as `tests/protocol/client_library_test.cc` asserts them | One call for each operation | Now |
|---|--:|--:|
| List, look up and read 200 small files, cold | 401 | at most 5 |
| The same after a server restart, once revalidation has run | 401 | 2 |
| 50 files after a release that replaced one | 101 | at most 5 |
| 50 files with one changed, new client on the old disk cache | 101 | 2 |

Reads do not wait for revalidation. In one run, a reader that raced it made 18 calls instead of 2.

## Decisions that were only reasoned about

- A release that is no longer current gets a cache of its own. Validity ranges for each inode would share unchanged
  files between releases, but only descriptors that were already open gain from that, and the kernel has their pages.
- The disk cache is a log of segments and not a file for each block. It starts by reading a few index files, needs no
  sync, and evicts by deleting two files. Its eviction order is only roughly that of use.
- A listing does not bring file data, because `ls -l` or `find` would then transfer the tree. Data comes in batches
  from the second uncached read in a directory.
- The reply to a retried mutation is not replayed in the cache, since it may describe a later state.

## Wrong guesses

- "Never replace a status by a lower version" fails for releases: a rollback publishes lower versions.
- A release's change list is not enough for rights. It names the directory whose ACL changed, but not its files.
- `kLockLost` does not always mean a lost lock. The mount's random test lost a write that the same session's last
  unlock had overtaken. Such a write now waits for the unlock's result, and is sent again if that succeeded.
