# `restore-cell` released the drafts of a volume that had been rebuilt earlier

Found by the independent test of the operator's tools.

**Symptom.** A volume's disk was lost, and it was restored from a backup or promoted. Before its next release, the location database was lost. `restore-cell` replaced the release,
which the read-only copies still held, with the current contents.

**Cause.** The adoption took the release from the labels of the read-write copy. A rebuilt copy has none, so the volume counted as one that still needed its release.

**Fix.** Before it offers such a copy, the server asks the read-only copies, and reports their newest release of an earlier incarnation. The database already accepted such a report.

**Rejected.** Keeping the exported release. It changes the rules of the database, and the export can be older than the copies.

**Cost.** One call to each read-only copy, for at most 5 s. If none answers, the contents are released as before, so all file servers must run, as the manual says.

**Second fix.** A copy on a server that the export did not name was not asked, and a lagging one could answer alone. [The tool now asks every registered server](../restores-and-releases.md#after-the-loss-of-the-database)
before the import, which replaces the first fix.

**Test.** `test_restored_releases.py::test_release_outlasts_the_loss_of_its_source_and_then_of_the_database`.
