# Kernel copies missed an append around a move

**Found by** the independent test of the mount.

**Symptom.** `copy_file_range`, cached `sendfile` and mappings ended before another machine's acknowledged append.

**Cause.** Both servers acknowledged changes while the mount had no callback, and the kernel keeps its size without one.

**Fix.** [A move hands its callbacks to the new server](../callback-transfer.md).

**Test.** `test_mount_kernel_copies.py`.
