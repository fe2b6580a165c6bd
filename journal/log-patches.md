# Patches in the log

## Problem

A server wrote 4.3 KB for each create of an empty file, whose keys take 55 bytes in the tables. The test that found this blamed compactions, because every checkpoint's table spans all keys.
The kernel's counters for each thread said otherwise. After about 3.3 million creates, the log's thread had written 14.6 GB and compactions 3.4 GB, and the cleaner had read 12.3 GB back.

Each create rewrites its directory's node of up to 2 KiB, and each frame repeats the previous frame's operations. The same bytes also filled the index's 48 MiB before
they were merged, so a checkpoint had few keys, and its small table multiplied the work of compactions.

The least that this design must write is the new inode, the entry, the request's result and the volume's usage, twice: about 1.2 KB, by adding up their sizes.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Drop a put that a later one in the same frame replaces | Helps only a client with several creates in flight in one directory, not `tar` |
| Compress each frame | On the log's thread, and a frame rarely has two versions of one node |
| A key for each entry | A listing could no longer be answered from the node cache ([volume nodes](volume-nodes.md)) |
| A patch against whatever the key holds | A replay reads the tables for every patched key, so a cold restart would take a read for each |
| **A patch against a value that was logged since the last checkpoint** | Like the full-page writes of databases. LZ4 with the old value as its dictionary finds both the changed attributes and the inserted entry |

The index gets the whole value from the batch, so only a replay decodes. A commit that is in flight at a checkpoint has its base in the tables, and the replay reads it there.
After a crash during a checkpoint the tables are ahead, and a patch may not match. My first version skipped it. That loses the key's value if the tables are later restored from a mirror that is
not ahead, so the replay now puts the tables' value instead.

## Measurements

`bench/large_server.py`, 256 or 384 clients that each create files one at a time in a directory of 100. These are single runs on a shared disk.

| | Log, bytes a create | Tables and mirror | Total |
|---|--:|--:|--:|
| Before, 0 to 3 million files, with a light user | 4,400 | 1,200 | |
| 5ce6782, 4.5 to 10 million | | | 4,363 |
| Patches, 12 to 64 million | 1,700 | 1,050 | 2,784 |

The log's figure includes padding and the zeros after small frames. The tables are now written about nine times in each copy, with levels of 38 MB, 380 MB and 3.8 GB.
Tiered compaction would write less, but needs room for a second copy of all tables, which the reserve does not have.

A lightly loaded server compacted its four checkpoints of the last 40 s into a first level of up to 256 MB. That level now has at most 64 MiB, and takes eight checkpoints at once. I did not measure this change alone.
