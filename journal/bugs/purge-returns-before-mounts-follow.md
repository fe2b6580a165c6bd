# `volume remove --purge` returned before the mounts followed the removal

Found by the independent check of clients' records.

**Symptom.** A script purged a volume, created one of the same name and wrote to it. For 0.8 s, or 3.8 s on a mount that had been cut off, that path gave the purged contents or `ENODEV`.

**Cause.** With a purge, the command only waited for the removal job, which breaks callbacks without waiting for them.

**Fix.** The command removes the volume with a retention of 10 minutes, waits for the mounts as any removal does, and then purges it.

**Rejected.** Waiting in the job, which does not reach the mounts of other servers' read-only copies.

**Cost.** One more change in the location database, and the wait of a plain removal: 1 to 2 s, or 5 s for a silent mount. An interrupted command, or one with only the backup role, frees the space 10 minutes later.
As its independent test found, the command now also waits 30 s for the stopped server of a volume that was never restored; it used to succeed at once.

**Test.** `test_volume_names.py::test_read_reaches_the_successor_of_a_purged_volume`.
