# The new name in the trash led to the removed original

- **Found by** the independent test of the clients.
- **Symptom:** directly after a move to the trash in another volume, about 60 of 100 synced appends to the new name were lost, and as many listings of a moved directory were empty.
- **Cause:** the kernel gives the new name to the old entry, with its timeout. The daemon invalidated it only after the reply, because the rename holds the directory's lock.
- **Fix:** the reply waits until the old entry has expired, as that of a rename into a directory without a callback does.
- **Cost:** such a move takes up to 1.1 s longer. Further moves from that directory within 2 s do not, because its entries are not cached.
- **Test:** `test_mount_trash.py::test_new_name_leads_to_the_copy_directly_after_the_move`.

## The old name

- **Found by** the independent test of that fix, which caused it.
- **Symptom:** during the wait, 8 of 8 synced appends by the old name were lost.
- **Cause:** the wait followed the removal, so the cached entry led to the original, which was no longer refused to writers.
- **Fix:** the wait precedes the last check of the tree, so a change during it makes the move fail with `EXDEV`. An open for writing whose lookup preceded the removal gets `ESTALE`, and the kernel looks the name up again.
- **Cost:** a move that is refused after its copy can also take 1.1 s longer.
- **Test:** `test_old_name_does_not_lead_to_the_removed_original`, `test_removed_original_cannot_be_opened_for_writing`.

## Changes of metadata

- **Found by** the independent test of the second fix, whose wait had widened the race from about 0.1 to 1.1 s.
- **Symptom:** a confirmed `chmod`, `utime` or `setxattr` in a tree that was being moved reached neither file, in 10 of 10 moves.
- **Fix:** the last check compares each inode's version instead of that of its data. [A later fix](trash-loses-late-metadata.md) covers a change after that check.
- **Test:** `test_change_of_mode_after_the_copy_is_not_lost`.
