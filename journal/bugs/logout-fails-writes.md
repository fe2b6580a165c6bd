# A logout failed accepted writes

Found by the independent test of logins.

**Symptom.** In 16 of 40 logouts, a running program's writes got `EACCES` and went to `failed-writes`. A logout with a copy of the token always did that.

**Cause.** Writes waited only if the token had expired or its file was gone. `logout` revokes the token before it removes the file.

**Fix.** A server marks its refusal of a token that was revoked by its ID, and writes then wait for the next login. Removing the file first would not cover the copy.

**Cost.** Writes also wait after `user revoke-token`. They still fail for a disabled user, and after `user revoke`.

**Test.** `test_mount_outages.py::test_writes_wait_after_a_logout_with_a_copy_of_the_token`.
