# Moving a file's second name changed who governs it

Found by the independent test of the file commands and the upgrade.

**Symptom.** After `ln closed/f closed/tmp; mv closed/tmp shared/f`, the writers of `shared` could overwrite `closed/f`.

**Cause.** The fix for moved hard links let any name that left the governing directory take the file along.

**Fix.** The file records hashes of up to 32 added names. It follows a moved name only if that is the one unrecorded name, or the last in the
directory. Recording the original name was rejected, because a link names its source by inode, and finding the name means scanning the directory. If
links date from 0.1.0 or exceed 32, the file stays until the directory's last name moves.

**Cost.** Links within one directory now also store the attribute.

**Test.** `test_hard_link_access.py`.
