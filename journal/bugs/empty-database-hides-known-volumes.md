# Open: running mounts give `ENODEV` between the start of an empty database and `restore-cell`

Found by the independent record of clients' requests.

**Symptom.** Every path into a known volume fails, although its server still serves it.

**Cause.** A periodic lookup gets "no such volume" from the new database, and the mount drops the name. A file server that restarts in that interval follows the new database too.

**Failed attempt.** Keeping the name until the volume's server reports another database. After a reinstallation without that server, its independent test read the previous cell's release
for good, or waited. That is worse, so the attempt was undone.

**Test.** The expected failures `test_recovery_with_history.py::test_known_volume_serves_until_restore_cell*`.
