# `tar --sparse` archived zeros for a mapped file

Found by the independent test of the mount.

**Symptom.** Before `msync`, the archive had one hole.

**Cause.** `st_blocks` was 0, and GNU tar then reads nothing.

**Fix.** A file that is not empty reports at least one block.

**Cost.** `du` shows 512 bytes for a file that is all hole.

**Test.** `test_mount_open_files.py::test_file_with_only_dirty_pages_has_a_block`.
