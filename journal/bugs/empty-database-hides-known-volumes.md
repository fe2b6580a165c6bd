# Running mounts gave `ENODEV` between the start of an empty database and `restore-cell`

Found by the independent record of clients' requests.

**Symptom.** Every path into a known volume failed, although its server still served it.

**Cause.** A periodic lookup got "no such volume" from the new database, and the mount dropped the name.

**Fix.** That error carries the ID of an unrestored database. The name stays if the ID is another than the entry's, until the volume's server reports that it follows another database.

**Cost.** After a reinstallation without the volume and without its server, a path to it times out instead of giving `ENODEV`, as its open files did before.

**Still open.** A server that restarts in that interval follows the new database, and the mount has no entry of a volume that it has not used. Neither can be told from a reinstalled cell, whose paths must not wait.

**Test.** `test_recovery_with_history.py::test_known_volume_serves_until_restore_cell`, its expected failure after a restart, and
`test_cell_identity.py::test_running_mount_finds_no_volume_that_only_the_previous_installation_had`.
