# The mark of a file in the trash survived a restore

Found by the independent test of [the fix that added the mark](trash-misses-logged-out-writer.md), before its release.

**Symptom.** A volume was restored while the original of a file in the trash was still an orphan. Writes to the restored file gave `ESTALE` once it was removed while open.

**Cause.** The mark is kept by volume and inode number, and a restore gives that number to a file with a name again.

**Fix.** Each removal of a file's last name clears the mark first.

**Cost.** One lookup in memory for each such removal. Not measured.

**Test.** `test_restored_file_accepts_writes_after_its_removal`.
