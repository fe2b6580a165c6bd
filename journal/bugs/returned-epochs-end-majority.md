# Returned revocations ended the majority after a rollback

Found by the independent test of [the returned records](open-gaps-of-returned-entries.md). A regression of that fix.

**Symptom.** Two of three members were enrolled again, and all three were rolled back with their former tokens. Every change then failed with "no majority", `server invite` included.

**Cause.** The file servers returned the members' token epochs, which revoked the tokens that the members had again.

**Fix.** The database omits the voters' returned epochs. It takes every other revocation.
That also revived the former token of a member that still had its new one, as a later independent test showed. After a vouch, each member therefore revokes its own tokens up to the epoch of the one that it uses.

**Failed attempt.** Omitting them only if the other voters were no majority. Its independent test lost the majority with two reports of one epoch each, and with a voter that was down.

**Still open.** The former token of a member that is down, or was rolled back with its token file, stays valid until the member is enrolled again. The latter uses that very token, and would have to replace it in its running processes first. `test_former_token_of_a_member_stays_revoked_after_a_rollback` is an expected failure.

**Also open.** The test of the members' own revocation showed its cost: it has the current time, so it also covers a token that `cell init` wrote after the lost enrolment.
An earlier time would need a new rule of the state machine. The fix stays, since a revoked token that works is worse. `test_offline_token_from_after_a_lost_enrolment_stays_valid` is an expected failure.

**Test.** `test_rollback_without_evidence.py::test_lost_enrolments_of_members_do_not_end_the_majority` and `test_member_with_its_new_token_revokes_the_former_one_after_a_rollback`, `ReturnedPrincipalsTest.ReturnedEpochsRevokeNoTokenOfAVoter`.
