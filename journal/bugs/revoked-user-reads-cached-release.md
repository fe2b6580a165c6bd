# A revoked user kept reading a cached release

Found by the independent test of access checks and administration.

**Symptom.** 30 s after `user disable`, with every server up, opens and listings succeeded.

**Cause.** Every failure of the release check counted as a disconnection, during which cached rights apply.

**Fix.** A refused token ends the cached rights.

**Cost.** A job whose token expires can open no more cached software until the next login.

**Test.** `test_revocation.py::test_revoked_user_loses_a_cached_release`.
