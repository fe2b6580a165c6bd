# A wall clock that was ahead undid a logout

**Found by:** The independent test of the location service.

**Symptom:** After the sync site's clock had been 2 h ahead, a copy of a logged-out token with a
lifetime of 1 h worked again.

**Cause:** Each update of a user dropped the revocations of tokens that seemed expired, and `logout`
did not revoke such a token.

**Fix:** `logout` revokes expired tokens too. A revocation records the token's lifetime, and stays
until the database's elapsed time, which no wall clock affects, has advanced by that much. The first
fix kept only the 32 latest expired revocations; that rule still covers those without a lifetime.

**Second bug, by reading:** The first fix had no rule version, so a replay applied it to the commands
of 0.2.0. With about 1,000 revocations and a clock that stepped back, an acknowledged update could
then fail at the limit, and members of the two releases would differ in every later generation. Commands
of 0.2.0 now get their own rule again, and the limit refuses only a further logout, not `user disable`.

**Rejected:** Refusing every token that expires before a dropped one would also refuse new logins.

**Cost:** About 9 bytes for each revocation. It stays for the token's whole lifetime after the logout,
so a user can have about 2,000 instead of 1,032; a further logout is refused. Rule version 3.

**Test:** `test_many_logouts_outlast_a_wall_clock_that_is_ahead` in `tests/fault/test_revocation.py`, and
`revoked_tokens_test.cc`.
