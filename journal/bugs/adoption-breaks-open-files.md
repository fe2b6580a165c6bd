# `restore-cell` gave `ESTALE` to open files of intact volumes

Found by the independent test of backup and restore.

**Cause.** The import raises every entry's incarnation, and the adoption gave that to the surviving copy. Clients also dropped everything when the cell's incarnation changed.

**Fix.** The copy keeps its incarnation if no client can have seen a later state of it. The entry remembers the skipped one, which later restores and imports must exceed.
A client keeps a volume's location while the imported entry awaits its adoption.

**Rejected.** Always keeping it: a rolled-back disk or a former primary would reuse versions that clients have cached.

**Second fix.** It also rose for a primary without a lease, and during any job. The tool, which lists both copies, now states in the entry that the standby is unpromoted.
A move changes no version, so its source and its target keep the incarnation.

**Third fix.** It also rose during a release, because the lost database may have committed that release, and the next one would reuse its number. The database commits every success that the
source reports, so the source now offers its copy with that release. A release whose success it has not reported cannot be committed, and is dropped.

**Rejected.** Skipping a release number: read-only copies that already serve the lost release would stay ahead of their entry.

**Open.** The incarnation still rises for a root volume that the new cell created again, and if the server has rebooted since the loss or restarted in a job. Nothing then proves that its disk is
current, or that it has not reported the job's snapshot as a release. The evidence was in the lost database and in the runtime directory. Receipts cover only writers, and skipping versions would let open
files continue on a rolled-back disk without an error. Neither was built.

**Test.** `test_recovery_with_history.py`: the `test_open_file_outlasts_*` tests, of which the reboot is an expected failure, `test_release_that_only_the_lost_database_committed_keeps_its_number` and `test_mount_follows_a_restore_of_an_adopted_volume`.
