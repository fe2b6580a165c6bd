# `volume undelete` brought back another volume of the same name

Found by a review of the code.

**Symptom.** A volume was removed, an older one was renamed to its name and removed too. `volume undelete NAME` brought back the first, which can have another owner.

**Cause.** The command took the highest ID. An entry did not record when it was removed: its purge time depends on `--retain`, and a drain changes its generation.

**Fix.** The entry has `removal_generation`. An entry without it, which 0.3.0 removed or `restore-cell` adopted, counts as earlier only if its last change precedes the other's removal. Otherwise the command asks for an ID.

**Failed attempts.** Ordering those by their generation: the test of this fix showed that it follows drains and the order of the servers' reports.
Ordering them by their ID: the next test got the earlier volume after a rename, an upgrade and a drain. A rename and `restore-cell` did the same.

**Cost.** One field in each removed entry. After `restore-cell`, namesakes need their ID.

**Test.** `test_volume_jobs.py::test_undelete_brings_back_the_volume_that_was_removed_last`, `test_stored_cells.py::test_undelete_selects_no_volume_that_was_removed_before_the_upgrade`, and
`test_recovery_with_history.py::test_undelete_selects_no_earlier_volume_after_the_loss_of_the_database`.
