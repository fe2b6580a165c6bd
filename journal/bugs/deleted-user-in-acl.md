# A deleted user's ACL entry was permanent

Found by the independent test of access checks and administration.

**Symptom.** `acl set` could not name the user, and `acl show` attributed the entry to a new user of that name.

**Cause.** Names of removed records were printed like others, and never resolved.

**Fix.** They are printed and accepted as `NAME#ID`.

**Cost.** None.

**Test.** `test_revocation.py::test_entries_of_a_deleted_user_are_marked_and_can_be_removed`.
