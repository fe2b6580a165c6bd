# A mount let a short-lived token expire

Found by the independent test of access checks and administration.

**Symptom.** With a login lifetime of 30 s, the token expired.

**Cause.** The mount checked it every 60 s.

**Fix.** It checks eight times a lifetime, at intervals of 1 to 60 s.

**Cost.** None.

**Test.** `test_kerberos.py::test_mount_renews_its_token_and_logout_of_the_expired_original_revokes_it`.
