# The token of a user whom a recovery lost could not be revoked

Found by the independent test of access checks and administration.

**Symptom.** After `restore-cell`, a disabled user who was newer than the backup was `system:authuser` again, and no command ended that.

**Cause.** A token without a record counted as newer than the server's copy of the directory. Its name was never compared with the record's.

**Fix.** The database stores the time of its last import or vouch, and an older token needs a record. The names must match.

**Cost.** One stored field.

**Test.** `test_revocation.py::test_restored_cell_accepts_its_new_tokens_and_refuses_those_of_lost_users`.
