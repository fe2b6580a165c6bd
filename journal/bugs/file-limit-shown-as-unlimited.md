# The limit on files was shown as unlimited

Found by the independent trial as a student.

**Symptom.** Creating a file failed with `EDQUOT`, while `cellfs quota` printed `quota_files: unlimited` and `df -i` showed free inodes.

**Cause.** Only the storage layer knew that a quota on bytes implies one on files.

**Fix.** Everything that shows or enforces the limit calls one function.

**Test.** `test_volume_owner.py::test_implied_limit_on_files_is_shown`.
