# `restore-cell` gave `ESTALE` to open files of intact volumes

Found by the independent test of backup and restore.

**Cause.** The import raises every entry's incarnation, and the adoption gave that to the surviving copy. Clients also dropped everything when the cell's incarnation changed.

**Fix.** The copy keeps its incarnation if no client can have seen a later state of it. The entry remembers the skipped one, which later restores and imports must exceed.
A client keeps a volume's location while the imported entry awaits its adoption.

**Rejected.** Always keeping it: a rolled-back disk or a former primary would reuse versions that clients have cached.

**Cost.** The incarnation still rises if the server has rebooted since the loss, has no lease from its standby or was running a job on the volume, and for a root volume that the new cell created again.

**Test.** `test_recovery_with_history.py`: `test_open_file_outlasts_the_loss_of_the_database` and `test_mount_follows_a_restore_of_an_adopted_volume`.
