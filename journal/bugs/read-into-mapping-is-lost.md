# A read into a shared mapping lost its data

**Found by:** the work on the exclusive lease, for a recall. The independent test of the mount then showed it on one healthy machine: four workers that
each mapped a slice of one file and called `readinto` lost 10 of 64 slices, and exited with 0. It came with [direct I/O](../direct-io.md), and was never released.

**Cause:** a direct read pins its buffer's pages before the kernel sends the READ. `invalidate_inode_pages2` drops pinned pages too, and the kernel calls it
at every `mmap` of a direct descriptor. The reply is then copied to a page that no file has.

| Option | Verdict |
|---|---|
| Purge only while no READ is outstanding | The kernel's own purge does not ask, and pages are pinned before the daemon sees the READ |
| Hold the reply to the page's write-back until the READ is answered | By reading: the reader needs the page's lock to dirty it again, and the purge holds that until the page is gone |
| `EINTR` for every read that overlaps any write-back | Needs no `/proc`, but would interrupt ordinary reads beside any SQLite database |
| The daemon also writes the data to the mapped file | No error at all, but a wrong guess from `/proc` would store bytes in a wrong place |
| **`EINTR` if `/proc` shows that the buffer maps pages that were written back since the thread's last read, open or sync** | Chosen. `/proc` can only cause a repetition, and is read once for each thread after a write-back |

A pinned page is dirty, so every drop of it is preceded by a write-back, which the daemon sees. The redesign meant to use `/proc` only for the flags of
appends. That gave way to its other rule, that nothing safe may become a silent loss.

My first version stopped at the write-back. The independent test showed that a lone C program then got `EINTR` whenever the kernel's periodic write-back had
stored the page that two of its records share. That write-back leaves the page mapped, so the page must now also be missing from `/proc/TID/pagemap`, or have been
filled again. That alone lost one slice in 2 of 20 runs of the four workers. By my reading, another worker's `close` had cleaned the pinned pages, and its next `mmap` dropped them
between the lookup and the reply. So a write-back still suffices if the file is open more than once.

**Test:** `test_mount_reads_into_mappings.py`. The cost of the lookup was not measured.

**Still open:** reads that another mount or file system answers, callers that `/proc` does not show, and before Linux 6.16 a write-back that is queued but
not yet received when the READ is answered. So is a pinned page of a file with one handle that is written back, and then dropped between the lookup and the reply. Only the first was reproduced.

## A second attempt at the rest

By reading `fuse_direct_io`, `fuse_file_mmap` and `fuse_launder_folio`; none of these was built.

| Option | Why it does not close the bug |
|---|---|
| Fail the write-back, so that the page stays | `fuse_launder_folio` does not return the daemon's error, and `fuse_file_mmap` ignores the purge's result |
| Hold the write-back until all READs are answered, and then retrieve the page | A read pins its first page before it faults on the second, and sends its READ only afterwards. A pinned page that has been cleaned is dropped without any request |
| Share the write-backs among one user's daemons, in shared memory | It covers only a traced `read` from a second mount of that user, and each mount's write-backs would cost the others' reads a look at `/proc` |
| `EINTR` for every caller that `/proc` does not show, after any write-back | It would fail ordinary reads beside any SQLite database, on every shared mount whose daemon is not root |

A read from outside the cell sends the mount no request at all, and FUSE has no call that shows a pin. So that case needs the kernel to keep pinned pages. The others could be avoided by a mount without direct I/O, which has [worse losses](../direct-io.md).
