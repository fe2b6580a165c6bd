# `fsync` and unlock did not wait for the backlogs of other volumes

Found by the independent test of write-behind, before its release.

**Symptom.** A program wrote data in a project volume, and then synced a marker or released a lock in its home volume. Both returned while the data was only in the mount's memory,
so a crash left the marker without the data.

**Cause.** They flushed only the backlog of their own file's volume. A program cannot see where one volume ends.

**Fix.** They wait for all of the mount's backlogs.

**Cost.** With the option, an `fsync` also waits for another volume's unreachable server, if that volume has a backlog.

**Test.** `test_write_behind_orders.py::test_fsync_and_unlock_wait_for_other_volumes`.
