# A public file gives `EACCES` during a logout

Found by the independent test of the mount. **Open.**

**Symptom.** Programs that opened public files during 20 logouts got `EACCES` 29 times in all. 0.4.0 gave 34.

**Cause.** `cellfs logout` revokes the token and then removes its file. A mount reads anonymously only once the token has expired or its file is gone.

**Not built.** Removing the file first would leave no way to revoke the token after an interrupted logout. An anonymous retry after every revocation changes the client's handling of credentials, and was not tried.

**Test.** `test_mount_open_file_rights.py::test_public_file_is_readable_between_the_steps_of_a_logout`, an expected failure.
