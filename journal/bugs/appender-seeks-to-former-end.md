# `lseek` on an appending descriptor returned the size from before a truncation

Found by the fault campaign: `lost_callbacks`, seed 710007, on 0.7.0. It was one of 37 rounds.

**Symptom.** `lseek(SEEK_END)` returned 13,784 for a file of 4,224 bytes, under a lock. The file was open only with `O_WRONLY|O_APPEND` on that mount, and another machine had truncated it.
No data was misplaced, because the server chooses the offset of an append. But a logger that rotates by `tell()` would rotate again at once.

**Cause.** The kernel [ignores a reply that a notification has overtaken](kernel-keeps-former-size.md), and `lseek` then uses the size that it has. The mount lowers that size only for files with a descriptor that
does more than append. Any invalidation during the GETATTR sufficed, such as the one of a move or a restart.

**Fix.** A GETATTR with a handle lowers the kernel's size for such a file too.

**Test.** `test_lost_callbacks.py::test_appending_descriptor_seeks_to_the_truncated_end` blocks the `lseek` on a dead server, and starts that.
