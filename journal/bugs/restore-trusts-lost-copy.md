# A restore dropped the release although its only copy was lost

Found by the independent test of standbys.

**Symptom.** With the read-only copy on a retired server, the restore replaced the release with the restored contents.

**Cause.** The server kept the release's snapshot only if the entry listed no copy of it.

**Fix.** It always keeps it, until the next release.

**Cost.** A restore in place first copies the release's snapshot. While every copy is down, the release remains unreadable: the restored volume cannot
serve it.

**Test.** `test_restored_releases.py::test_release_outlasts_a_restore_and_the_loss_of_its_copy`.
