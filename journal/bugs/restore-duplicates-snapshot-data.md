# A restore was refused unless its contents and its snapshots fit as separate copies

Found by the independent test of the fixes of servers and tools. It was a side effect of [restore-omits-snapshots.md](restore-omits-snapshots.md) and
[recovery-drops-standby-snapshots.md](recovery-drops-standby-snapshots.md).

**Symptom.** On a 1 GiB partition, last night's backup of a 300 MiB volume could not be restored in place. Nor could a standby be promoted if it filled over a third of its disk.

**Cause.** After copying the snapshots, the restore removed every inode and wrote the whole stream again.

**Fix.** The server compares the stream with the newest snapshot in pieces of 64 KiB, and writes only those that differ. Comparing bytes needs no common history, so it also serves
dumps, releases and repeated restores.

The header does not tell how much is shared, so the whole size can no longer be reserved. Without a bound, a stream that shares nothing would [fill the disk](restore-fills-disk.md) before it fails.
So a stream that does not fit by itself may take its certain growth and half of the remaining space.

**Cost.** The restore reads the snapshot's data once. Data that only an older snapshot has is stored again. A restore that shares too little is refused after it has written, not before.

**Test.** `test_full_disks.py`: `test_restore_shares_its_data_with_the_snapshots`, `test_promotion_needs_space_for_only_one_copy_of_shared_data` and
`test_restore_that_shares_too_little_leaves_space_for_other_volumes`; `test_restore.py::test_restore_in_place_keeps_data_and_holes_that_differ_from_the_snapshot`.
The first has the scenario in which `test_restore_is_refused_if_the_snapshots_would_take_its_space` expected this bug. That test now has snapshots that do not fit.
