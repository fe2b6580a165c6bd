# `restore-cell` released unreleased contents

Found by the independent test of the operator's tools.

**Symptom.** If a volume had been restored since its last release, the loss of the database replaced that release by the current contents.

**Cause.** Only the database knew the number and incarnation of a release from before a restore. The adopted volume counted as never released.

**Fix.** The server stores both in a snapshot label, and reports them for the adoption. An adoption also keeps the release's snapshot.

**Cost.** One more commit after a restore.

**Test.** `test_recovery_with_history.py::test_release_of_an_earlier_incarnation_outlasts_the_database`.
