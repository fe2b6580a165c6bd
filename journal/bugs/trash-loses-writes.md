# A move to the trash in another volume lost writes

Found by an independent review of the mount.

**Symptom.** Writes after the copy's check, and all later writes through open descriptors, went to the removed original.

**Cause.** The move is a copy and a removal, and the removal had no condition.

**Fix.** The server removes a file only at the copied `data_version`. The move is refused while a file is open for writing on this mount or read-write
on another, and no open for writing succeeds during the removal.

**Cost.** One more call for each file and pass. If a later file of a tree has changed, [it stays](trash-removes-part-of-tree.md). A
write-only descriptor on another machine is still not detected, because opening a file is no call.

**Test.** `test_mount_trash.py::test_file_that_is_open_for_writing_stays` and `test_write_during_the_move_is_kept`.
