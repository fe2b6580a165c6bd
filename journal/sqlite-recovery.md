# SQLite in WAL mode when a mount loses its locks

Read in `src/wal.c` and `src/os_unix.c` of SQLite's commit 8e7abfd06f.

## The lost COMMIT

A commit syncs its frames to the log, stores a new header in the mapped index, and unlocks. SQLite ignores the unlock's error. If the mount ended in between, the server had the frames but the old header, and the
next writer overwrote them. The [independent test](independent-test-of-the-mount.md) lost 3 of 19,738 commits under faults, and judged that "no fix in the mount" exists.

That holds for the dying mount, but the commit is not lost yet: it is in the log. On one machine SQLite survives this, because a power loss also ends every connection, and the next one rebuilds the index. `walIndexReadHdr`
does the same beside running connections whenever the header's two copies differ, which is how a writer that crashes during the store leaves them.

| Option | Verdict |
|---|---|
| Signal the process | Covers no killed daemon |
| Fail every other connection, so that the next `open` rebuilds the index | Needs no knowledge of the format, but one crashed laptop would stop the database on all machines |
| The next holder's mount clears the header | It can read the file and check its name, but it can die after the old locks are gone and before its own write |
| **The server clears the header's `isInit` byte in the transaction that frees the locks** | Chosen. It is atomic, and protects mounts of 0.5 too |

A transaction cannot read file data, so the server recognizes an index by its holder: the lease, an exclusive lock on byte 120, a shared one on byte 128, none outside those, and a size that is a multiple of 32 KiB.
Another program with exactly that state would lose one byte of a file whose mapped stores are being lost anyway.
Since 0.7.0 the server also [reads the index's version](bugs/delegation-clears-byte-of-other-file.md).

With `synchronous` below `FULL`, the frames may still be in the mount's queue. SQLite documents that loss for a power cut.

## The mixed snapshot

A reader's lock on the index keeps checkpoints from changing its pages of the database. `read` already failed once that lock was lost, but a page fault names no lock owner.
The fault's process ID would not do either: another process can fill the page. SQLite keeps a shared lock on the database file itself, so the mount fills no page of a file while one of its lock owners
has lost a lock on a mapped file. The older pages are gone before the hold expires.

**Test.** `test_mount_sqlite_outages.py`.
