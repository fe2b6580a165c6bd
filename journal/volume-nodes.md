# Volumes as versioned nodes

## Problem

Reads must be answered on an event loop from memory, missing names and listings included. A mutation
should write few keys, and no reader may see it before it is durable. The choices below were reasoned,
not measured against each other.

## Choices

**Entries and extents live in the inode while they are few.** With a key per entry, a listing needs
an ordered scan that merges live keys, old versions and pending changes, which a hash cache cannot
answer. Instead a directory is a B+-tree of 2 KiB nodes rooted in its inode, and a file's extents are
pages of 256 KiB, the first in the inode. Every user read is then a point lookup of one record type,
so caching, copy-on-write and the change index are written once. A small write changes one node and
a create two. The price is rewriting up to 2 KiB per entry change.

**A write adds an extent; a fragmented chunk is rewritten.** Fixed 64 KiB blocks would turn each
4 KiB write into a read and a 64 KiB write. Extents alone grow without bound under random offsets. A
chunk is rewritten once it has 16 extents or a third of its stored bytes are dead.

**Transactions run on the caller's thread.** A single commit thread would serialize all volumes and
stall them all on one cache miss. Each volume has a queue that its current caller drains, and a miss
reruns the body on a worker. A pending node keeps its durable value for readers, so transactions on
one volume do not wait for each other's syncs.

**A flag says which version owns a blob.** Birth epochs, as in ZFS, need no rewriting, but give a
double release or a leak when a live write races with the deletion of a snapshot. With the flag,
counts are exact, and deleting a snapshot sometimes rewrites the next version.

**The cleaner does not trust the counts.** It looks up every blob's owner before it removes a
segment, even an apparently empty one. The first run of the model test justified that: the page editor
copied extents before copy-on-write had flagged them, so two versions owned one blob and the counts
drifted. No data was lost. The test now recomputes ownership after each cleaning.

**A stream is staged in the live nodes, while readers see the base snapshot.** Staging elsewhere would
make publishing cost as much as the stream. Here it changes one record, and the rare discard pays
instead, by walking the change index.

## Known costs

- A file has a key per 256 KiB, so a large one is erased in steps (`large-calls.md`).
- A directory's nodes are removed when empty, but never merged.
- The structure check holds one volume's names in memory, and a dump holds one directory's.
