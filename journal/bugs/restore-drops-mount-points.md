# A restored `root.cell` lost the mount points of its release

Found by the operator's evaluation.

**Symptom.** After `restore-server`, the next release disconnected every home that had been created since the backup.

**Cause.** A recovery compared the dump with the standby, but not with the release.

**Fix.** [It continues from a newer release](../restores-and-releases.md), and the other restores add that release's mount points.

**Test.** `test_restored_mount_points.py`.
