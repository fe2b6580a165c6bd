# The sync site deleted the last copy of a release as surplus

Found by the independent test of the standby.

**Symptom.** With the other servers lost, an idle temporary copy was removed, and nothing was left to promote.

**Cause.** The policy counted load, and not whether a configured copy served the release.

**Fix.** While none does, temporary copies with the current release stay.

**Cost.** None.

**Test.** `temporary_replica_test.cc`: `IdleCopiesStayWhileNoConfiguredCopyServesTheRelease`.
