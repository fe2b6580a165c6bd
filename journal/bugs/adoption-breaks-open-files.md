# `restore-cell` gave `ESTALE` to open files of intact volumes

Found by the independent test of backup and restore.

**Cause.** The import raises every entry's incarnation, and the adoption gave that to the surviving copy. Clients also dropped everything when the cell's incarnation changed.

**Fix.** The copy keeps its incarnation if no client can have seen a later state of it. The entry remembers the skipped one, which later restores and imports must exceed.
A client keeps a volume's location while the imported entry awaits its adoption.

**Rejected.** Always keeping it: a rolled-back disk or a former primary would reuse versions that clients have cached.

**Second fix.** It also rose for a primary without a lease, and during any job. The tool, which lists both copies, now states in the entry that the standby is unpromoted.
A move changes no version, so its source and its target keep the incarnation.

**Cost.** The incarnation still rises for a root volume that the new cell created again, and in two cases where `ESTALE` is the only safe answer that the server has:

- It has rebooted since the loss, or restarted in a move. Nothing then proves that its disk is current, or that the job's snapshot is not a release.
- The volume was being released. The lost database may have committed that release, and the next one would reuse its number. Skipping a number would need
  a new stored marker and a rule for copies that are ahead of their entry, and was not built.

**Test.** `test_recovery_with_history.py`: the `test_open_file_outlasts_*` tests, of which the release is an expected failure, and `test_mount_follows_a_restore_of_an_adopted_volume`.
