# A job token had its user's roles

Found by the independent test of the users' features, before their release.

**Symptom.** The job token of an administrator, or of someone who became one later, could run `user token`, and so outlast `job_token_limit` and act as anyone.
The batch system's staff can read such a token.

**Cause.** Roles follow from groups at each use, and only `token issue` checked the kind of token.

**Fix.** A job token's identity has none of the three groups that give roles. A file server of 0.6 does not know the claim, and gives the roles until it is upgraded.

**Test.** `test_job_token_has_no_role`.
