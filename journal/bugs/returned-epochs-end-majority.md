# Returned revocations ended the majority after a rollback

Found by the independent test of [the returned records](open-gaps-of-returned-entries.md). A regression of that fix.

**Symptom.** Two of three members were enrolled again, and all three were rolled back with their former tokens. Every change then failed with "no majority", `server invite` included.

**Cause.** The file servers returned the members' token epochs, which revoked the tokens that the members had again.

**Fix.** The database omits the voters' returned epochs. It takes every other revocation.
That also revived the former token of a member that still had its new one, as a later independent test showed. After a vouch, each member therefore revokes its own tokens up to the epoch of the one that it uses.

**Failed attempt.** Omitting them only if the other voters were no majority. Its independent test lost the majority with two reports of one epoch each, and with a voter that was down.

**Second fix.** The former token of a member that is down, or was rolled back with its token file, stays valid until the member is enrolled again: the latter uses that very token. Under rule version 5
the database records the returned epoch, the members report a problem until that enrolment, and the enrolment exceeds the recorded epoch.

**Third fix.** A member's own revocation had the current time, so it also covered a token that `cell init` had written after the lost enrolment. It now has the time of the member's token
(`test_offline_token_from_after_a_lost_enrolment_stays_valid`).

**Test.** `test_rollback_without_evidence.py::test_lost_enrolments_of_members_do_not_end_the_majority` and `test_member_with_its_new_token_revokes_the_former_one_after_a_rollback`, `ReturnedPrincipalsTest.ReturnedEpochsRevokeNoTokenOfAVoter`.
