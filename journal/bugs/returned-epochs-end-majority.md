# Returned revocations ended the majority after a rollback

Found by the independent test of [the returned records](open-gaps-of-returned-entries.md). A regression of that fix.

**Symptom.** Two of three members were enrolled again, and all three were rolled back with their former tokens. Every change then failed with "no majority", `server invite` included.

**Cause.** The file servers returned the members' token epochs, which revoked the tokens that the members had again.

**Fix.** The database omits the voters' returned epochs. It takes every other revocation.

**Failed attempt.** Omitting them only if the other voters were no majority. Its independent test lost the majority with two reports of one epoch each, and with a voter that was down.

**Cost.** In that case the members' former tokens stay valid until they are enrolled again. `test_former_token_of_a_member_stays_revoked_after_a_rollback` is an expected failure.

**Test.** `test_rollback_without_evidence.py::test_lost_enrolments_of_members_do_not_end_the_majority`, `ReturnedPrincipalsTest.ReturnedEpochsRevokeNoTokenOfAVoter`.
