# A failed move to the trash removed most of a tree

- **Found by** the independent test of the clients.
- **Symptom:** another machine saved a file while the originals were being removed. `rename` gave `EXDEV`, so `gio` deleted its `.trashinfo`. The only copies of 1,000 files were
  then unlisted in the trash, and emptying it deleted them.
- **Cause:** the removal returned its first error, without undoing the earlier removals.
- **Fix:** the first removal commits the move, even if its outcome is unknown. The trash has the whole tree, and originals that have changed or cannot be removed stay. The log names the tree.
- **Rejected:** copying the files back loses their owners and inode numbers, and fails in the same outage. Renaming the tree to a hidden name first does not stop a program that works in it.
- **Cost:** the source can still exist after a successful `rename`.
- **Test:** `test_mount_trash.py::test_write_during_the_move_is_kept`.
