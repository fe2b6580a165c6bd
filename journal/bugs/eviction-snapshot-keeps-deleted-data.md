# The eviction's snapshot kept deleted data on both servers

Found by the independent test of the recovery fixes. It was a regression of [repair-ignores-older-standby.md](repair-ignores-older-standby.md).

**Symptom.** A large file was written just before the standby stopped, and deleted during the outage. The primary's space stayed in use, and a standby without space for a second copy never caught up.

**Cause.** The snapshot `standby-eviction` kept the file until a round of the catch-up had succeeded, and that round sent it like any other snapshot.

**Fix.** A catch-up and a move skip a snapshot that has only this label. A round without the mirror comes first, so no mirrored commit labels a snapshot that the standby lacks.
The primary deletes the snapshot once the volume has shrunk by a tenth of the partition's available space, or less than 5% and less than 1 GiB is available.

**Cost.** Without the snapshot, a repair cannot prove that the standby's files from the last 10 minutes before the eviction are current, and puts them in `lost+found`.
The volume's size at the eviction is kept in memory, so after a restart, or if data is overwritten, only the second condition applies.

**Test.** In `test_full_disks.py`: `test_catch_up_omits_data_that_was_deleted_during_the_outage` and `test_deletion_frees_space_while_the_standby_is_down`.
