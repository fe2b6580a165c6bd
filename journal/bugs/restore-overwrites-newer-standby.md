# `restore-server` and `restore-cell` destroyed a newer standby

Found by the independent test of standbys.

**Symptom.** A volume whose primary was lost returned to its dump, although an out-of-sync standby had later writes. The standby was then filled again
or dropped.

**Cause.** Recovery considered only the repository.

**Fix.** It compares the standby's incarnation and version with the dump's, and restores from the newer.
`backup restore` refuses to replace such a standby without `--discard-current`.

**Cost.** A volume is skipped while its standby's partition neither answers nor is retired.

**Test.** `test_recovery_with_standbys.py`, the tests that continue from a standby or from either copy.
