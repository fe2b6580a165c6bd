# The new name in the trash led to the removed original

- **Found by** the independent test of the clients.
- **Symptom:** directly after a move to the trash in another volume, about 60 of 100 synced appends to the new name were lost, and as many listings of a moved directory were empty.
- **Cause:** the kernel gives the new name to the old entry, with its timeout. The daemon invalidated it only after the reply, because the rename holds the directory's lock.
- **Fix:** the reply waits until the old entry has expired, as that of a rename into a directory without a callback does.
- **Cost:** such a move takes up to 1.1 s longer. Further moves from that directory within 2 s do not, because its entries are not cached.
- **Test:** `test_mount_trash.py::test_new_name_leads_to_the_copy_directly_after_the_move`.
