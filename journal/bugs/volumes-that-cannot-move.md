# Some volumes could never be moved

Found by the independent test of the storage engine and the independent test of the location database.

**Symptom.** Moves failed after a restore had changed an inode's type, after a repair of lost metadata, and with 1,024 snapshots, which also stopped
backups and releases.

**Cause.** A difference read a file's pages as directory leaves. A move sent snapshots from before the loss. The server's own snapshots shared the
users' limit.

**Fix.** A difference ignores the base of an inode with a new type. A move omits the server's own snapshots from before the loss, and names any other
that must be deleted. The limit applies to named snapshots, with as many again for the rest.

**Cost.** A volume can have 2,048 snapshots.

**Test.** `test_movable_volumes.py`; `snapshot_test.cc`: `VolumeWithTheMostNamedSnapshotsCanBeReleasedAndBackedUp`.
