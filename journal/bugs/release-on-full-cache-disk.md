# A full cache disk kept a mount on its old release

- **Found by** the independent test of the clients.
- **Symptom:** no new release appeared, and later reads failed with `ENOSPC`.
- **Cause:** a release is recorded in the name of an empty file, and a full XFS refuses to create even that.
- **Fix:** the previous record is renamed. A volume's first record takes one of 128 reserve files.
- **Test:** `test_cell_identity.py::test_releases_are_visible_while_the_cache_disk_can_create_no_file`.
