# A public file gave `EACCES` during a logout

- **Symptom:** while a token was revoked but still in its file, the mount could not read public files.
- **Cause:** only an expired or removed token made the mount continue anonymously.
- **Fix:** a token that a logout has revoked is withdrawn like an expired one.
- **Rejected:** removing the token file before the revocation. That misses a logout on another machine, and an interrupted command would leave valid copies with no way to repeat it.
- **Test:** `test_mount_open_file_rights.py::test_public_file_is_readable_between_the_steps_of_a_logout`.
