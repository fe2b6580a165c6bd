# A member's restart drops the deferred users (open)

Found by reading, as a cost of [an earlier fix](returned-users-dropped-before-members-register.md), and then reproduced on a cell.

**Symptom.** A rollback loses a new user and a revocation while a member is registered with 0.3.0. The other members restart before that one registers again.
The user stays missing, and the revoked token is valid. Without the restart, both return.

**Cause.** The member acknowledges the returned records, but keeps them only in memory. The file server then follows the database, and does not return them again.

**No fix was tried.** The log cannot hold the records, because a member of 0.3.0 exits at that command. So a fix needs a new file on the member, or a protocol in which
the file server keeps the lost records apart from its copy until they are logged. Both change a stored format.

**Test.** `test_rollback_without_evidence.py::test_deferred_users_outlast_the_restart_of_a_member`, expected to fail.
