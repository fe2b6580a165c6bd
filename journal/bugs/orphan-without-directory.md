# An open file was denied once its directory was removed

Found by the independent test of storage.

**Symptom.** After `rm -r`, reads and writes of another user's open file gave `EACCES`.

**Cause.** A file's rights come from its directory's ACL, which was deleted with the directory. Only the owner kept any.

**Fix.** A removed directory leaves a record with its ACL, mode and parent. The check follows these records up to the first existing ancestor, so later
revocations there apply. The orphan collector erases the records that no orphan needs, 5 s later.

**Rejected.** Copying the ACL into the file at `unlink`: `rmdir` would undo a revocation between the two. Rewriting the orphans at `rmdir`: their number
has no bound.

**Cost.** One record is written and erased for each removed directory, in the new record table 5. Not measured.

**Test.** `test_open_files.py`, `RemovedDirectoriesTest`.
