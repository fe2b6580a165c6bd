# Damage to the log and the tables

## Problem

Damage should cost only the volumes whose data it covers, and never be silent. The plan was to salvage
a damaged table's readable blocks. But each checkpoint's table spans every volume. Once its footer is
lost, any key may have been overwritten in it, so no older value in the whole store is certain.

## Options

| Option | Outcome |
|---|---|
| Drop the table | Old values reappear. Not built. |
| Salvage, and give up each lost key range in all tables | One sparse 8 KiB block would erase whole volumes. Not built. |
| Salvage, and keep an older key if the damaged table's Bloom filter excludes it | Built. In the unit test, one flipped bit loses under 150 of 6,000 keys. A truncated table still loses every key in its range that no newer table has. |
| RocksDB's backup engine as a second copy | It restores all files or none, so damage to a different file in each copy would be fatal. Not built. |
| **Mirror each table file; salvage only if both copies are damaged** | Built. A flipped bit or a truncation in a table, the manifest or `CURRENT` loses nothing, also when a compaction finds it first. |

The mirror doubles the space and the writes of metadata. A restore verifies every table, and reads
that miss the caches wait for it. Salvage runs only at start, because the caches above would have to
be revalidated otherwise; its time grows with the store. Nothing reads the mirror until it is needed,
so its own decay goes unnoticed until compaction replaces the file.

## The log

A frame is written only after its predecessor is synced. So a valid frame after an invalid one proves
damage, which is reported as a rollback, and an invalid last frame is a torn write. That left the last
commit of an idle server unprotected for as long as it stayed idle, so the log now adds an empty frame
100 ms after it. Blobs are outside the frame's checksums and are verified at replay only in the last
frame: a flipped bit in file data costs that blob, not every later commit.
