# A restore or the upgrade opened closed files in snapshots

Found by the independent test of the file commands and the upgrade.

**Symptom.** A file that had been made private or moved to a closed directory was readable in a snapshot after a restore in place, or if it was
deleted after the upgrade from 0.1.0.

**Cause.** No record of a change meant that there had been none. A restore keeps the snapshots but not the records, and 0.1.0 wrote none.

**Fix.** A snapshot has a flag that its history is complete. A restore clears it, and 0.1.0 did not set it.

**Cost.** In such snapshots, only its owner can read a deleted file.

**Test.** `test_snapshot_access_history.py`. The upgrade was checked with the programs of 0.1.0.
