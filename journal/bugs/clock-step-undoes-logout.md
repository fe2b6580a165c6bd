# A wall clock that was ahead undid a logout

**Found by:** The independent test of the location service.

**Symptom:** After the sync site's clock had been 2 h ahead, a copy of a logged-out token with a
lifetime of 1 h worked again.

**Cause:** Each update of a user dropped the revocations of tokens that seemed expired, and `logout`
did not revoke such a token.

**Fix:** `logout` revokes expired tokens too, and the 32 expired revocations with the latest expiry
stay. They do not count toward the limit of 1,000. Cost: up to about 700 bytes for each user.

**Open:** Further ones are still dropped. Keeping all 1,000 would take 20 KB for each user on every
server. Refusing every token that expires before a dropped one would also refuse new logins, for
the remaining lifetime of a long-lived token. Neither was implemented.

**Test:** `test_logout_outlasts_a_wall_clock_that_is_ahead` in `tests/fault/test_revocation.py`, and
the expected failure after it.
