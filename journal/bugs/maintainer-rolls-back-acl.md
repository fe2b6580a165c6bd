# A maintainer could undo an ACL change

Found by the independent test of access checks and administration.

**Symptom.** A rollback published a directory that an administrator had closed.

**Cause.** A rollback was authorized as a release.

**Fix.** It needs the operator role. Entries that 0.1.0 logged are applied as before.

**Cost.** A maintainer must ask an operator for a rollback, or release the old files again.

**Test.** `test_revocation.py::test_maintainer_cannot_bring_back_an_earlier_acl`.
