# A member's restart drops the deferred users

Found by reading, as a cost of [an earlier fix](returned-users-dropped-before-members-register.md), and then reproduced on a cell.

**Symptom.** A rollback loses a new user and a revocation while a member is registered with 0.3.0. The other members restart before that one registers again.
The user stays missing, and the revoked token is valid. Without the restart, both return.

**Cause.** The member acknowledges the returned records, but keeps them only in memory. The file server then follows the database, and does not return them again.

**Fix.** The deferral is deleted, and [members from before 0.4 are refused](../oldest-supported-release.md). Returned records are logged at once. Keeping them for an old member would have
needed a new stored format, because it exits at that command.

**Test.** Its test imitated a member of 0.3.0, and was deleted with the mechanism. `test_revocations_outlast_the_rollback_of_all_members` covers the one path that is left.
