# Returned revocations ended the majority after a rollback

Found by the independent test of [the returned records](open-gaps-of-returned-entries.md). A regression of that fix.

**Symptom.** Two of three members were enrolled again, and all three were rolled back with their former tokens. Every change then failed with "no majority", `server invite` included.

**Cause.** The file servers returned the members' token epochs, which revoked the tokens that the members had again.

**Fix.** The database omits the members' returned epochs if the others are no majority. It takes every other revocation.

**Cost.** In that case the members' former tokens stay valid until they are enrolled again.

**Test.** `test_rollback_without_evidence.py::test_lost_enrolments_of_members_do_not_end_the_majority`.
