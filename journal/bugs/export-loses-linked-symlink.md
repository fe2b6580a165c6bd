# GNU tar extracted a symlink with several names as empty files

Found by the independent test of the recovery fixes. It remained from [export-order-breaks-gnu-tar.md](export-order-breaks-gnu-tar.md).

**Symptom.** For an ordinary user, a symlink with an absolute or `..` target and a second name became empty files, if a name was in a read-only directory.

**Cause.** GNU tar replaces the placeholders of such a symlink last, and keeps a directory writable only for a symlink member among its own members.

**Fix.** In that case, each name is a separate symlink among the trailing members.

**Cost.** Those names no longer share an inode.

**Test.** `test_backup_archives.py::test_read_only_directory_keeps_a_hard_linked_symlink`.
