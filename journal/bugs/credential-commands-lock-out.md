# Commands that replace credentials locked nodes out

Found by the independent test of access checks and administration.

**Symptom.** `server renew` as root left files that the service could not read. An enrolment that could not write, or had the wrong kind, revoked the
running node. `cell init` without `secrets/` replaced a cell's files with a new cell's.

**Cause.** Each made its irreversible step first.

**Fix.** Enrolment checks the kind and creates its files before the call, and the member tries to issue the credentials before it revokes. Files that
root replaces keep their owner. `cell init` refuses a directory with a cell's files and no secrets. `key add` keeps its key if the outcome is unknown.

**Cost.** None.

**Test.** `test_credentials.py`: `test_credentials_that_root_replaces_keep_their_owner`, `test_enrolment_that_cannot_succeed_changes_nothing` and
`test_cell_init_without_the_secrets_keeps_the_cell_files`.
