# `volume undelete` brought back another volume of the same name

Found by a review of the code.

**Symptom.** A volume was removed, an older one was renamed to its name and removed too. `volume undelete NAME` brought back the first, which can have another owner.

**Cause.** The command took the highest ID. An entry did not record when it was removed: its purge time depends on `--retain`, and a drain changes its generation.

**Fix.** The entry has `removal_generation`. Entries without it, which 0.3.0 removed or `restore-cell` adopted, are ordered by their ID.

**Failed attempt.** Ordering those by their generation. The test of this fix showed that it follows drains and the order of the servers' reports.

**Limits.** If a volume that 0.3.0 removed is drained after the removal of a namesake with a lower ID, it counts as the later one. Its entry does not record when it was removed.

**Cost.** One field in each removed entry.

**Test.** `test_volume_jobs.py::test_undelete_brings_back_the_volume_that_was_removed_last`, and
`test_recovery_with_history.py::test_undelete_selects_the_last_volume_after_the_loss_of_the_database`.
