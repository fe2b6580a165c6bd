# admin.token kept its role, and a revoked one could not be replaced

Found by the independent test of access checks and administration.

**Symptom.** `admin.token` stayed an administrator after `admin` left the group. After `user revoke admin` or an enrolment, `cell init` wrote tokens
that were already revoked, so `restore-cell` locked out its own caller and nodes.

**Cause.** The role was a claim of the token. `cell init` works offline, cannot know the current epoch, and wrote 0.

**Fix.** Such tokens carry the time of `cell init`, and records the time of their last revocation. A token from after that time is valid with its
role; an earlier one depends on the record and its groups. Asking the cell for the epoch was rejected, because a lost cell does not answer. The
token's ordinary issue time was rejected too, because a renewal changes it.

**Cost.** Three stored fields. If the clock of `cell init` is ahead, `user revoke admin` misses its token for that long; `user revoke-token` does not
depend on a clock.

**Test.** `test_revocation.py::test_admin_token_loses_its_role_and_cell_init_writes_one_that_works` and
`test_restored_cell_accepts_its_new_tokens_and_refuses_those_of_lost_users`.
