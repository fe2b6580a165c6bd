# Restores and rollbacks undid revocations

Found by the independent trial as an operator.

**Symptom.** A user who had been removed from an ACL could read again after `volume rollback` or `backup restore-files`.

**Cause.** Both brought back the ACLs and modes of their time.

**Fix.** [Restores apply the later revocations, and such a rollback is refused](../kept-revocations.md).

**Test.** `test_kept_revocations.py`.
