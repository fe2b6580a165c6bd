# A descheduled reader gets zeros at the end of a growing file

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by CI, in both `grow` cases of `test_cached_descriptor_during_changes`. **Open.**

**Symptom.** A cached read that overlaps another machine's append returns zeros for the appended bytes. Acknowledged bytes are right, and so is the next read.
With two spinning readers, in a virtual machine whose host took up to 45% of the CPU time, that happened in 9 of about 31,000 appends. 0.4.0 gave 5 in 4,500.
Later runs on the same machine gave none in 32,000, so it depends on the host. The affected calls took 4 to 154 ms.
The one call whose context switches were counted took 68 ms and never slept, so it had sent no request.

**Cause.** The kernel's read and splice paths first find the page, and then read the file's size. A thread that stops running in between keeps the former last page, padded with zeros.
The daemon meanwhile purges that page and raises the size. A purge does not wait for such a reference, and the kernel does not check the page again.

**Attempts.**

| Design | Verdict |
|---|---|
| Store the new bytes in the cached page with `notify_store` before the purge | Worse: the kernel raises the size before it copies. Even calls of 0.1 ms got zeros, in 3 of 1,196 appends, against 0 of 9,269 without it |
| Drop the page with `posix_fadvise`, which spares a referenced page, until it is gone | Not built: the kernel itself purges after each change of the size, and a pipe can hold a page indefinitely |
| Delay the new size | Not built: no delay bounds the stall, and each remote append would wait |
| Open every file for direct I/O | Not built: Linux 6.1 then refuses shared mappings, and `sendfile` still uses the pages |

**Test.** `test_mount_growing_files.py::test_descheduled_reader_gets_no_zeros`, an expected failure that needs such a stall. Other tests of growing files read through `GrowingFileReader`.
It accepts zeros in up to 15 calls that lasted long enough to span a purge and a size probe. They still require every acknowledged byte.
The independent check of this change confirmed the cause from the kernel's source, but saw no zeros in 63,000 appends.
