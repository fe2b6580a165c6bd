# logout exited with 0 without revoking

Found by the independent test of access checks and administration.

**Symptom.** If the local token had expired or its user was disabled, renewed copies stayed valid.

**Cause.** The revocation was authenticated by the token itself, and a refusal counted as success.

**Fix.** The call `LogOut` carries the token, and checks only its signature. Any failure gives status 3.

**Cost.** One new call.

**Test.** `test_kerberos.py::test_logout_of_a_disabled_user_revokes_the_copies` and
`test_mount_renews_its_token_and_logout_of_the_expired_original_revokes_it`.
