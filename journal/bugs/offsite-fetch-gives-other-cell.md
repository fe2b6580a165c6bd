# `offsite fetch` gave another cell's copy

Found by reading, in the independent test of the operator features.

**Symptom.** Two cells sent copies with one remote, key and host name. A fetch took whichever had started a series last, and verified it without a problem.

**Cause.** Only the host's name identified the sender.

**Fix.** An attempt's name ends with the cell's name and a checksum of its certificate authority. A fetch refuses to choose between two cells, and between two series
that continued side by side, as after a rehearsal with the same secrets. Release 0.7.0 reads the longer names, and a series continues across the upgrade.

**Rejected.** The name alone: every local cell is called `local`. The database's ID, or one for the repository: a restore or a new backup disk changes it, so every later fetch would need a choice.

**Limit.** A rehearsal with the same secrets looks like the real cell's successor until that has sent its next copy.

**Test.** `test_copies_of_two_repositories_under_one_host_name_are_not_mixed`.
