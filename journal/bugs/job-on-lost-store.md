# Jobs on a lost store ended too early or never

Found by the independent test of the location database.

**Symptom.** `job cancel` failed a move whose target had acknowledged writes. A move outlived its source's retirement, and a restore on a lost server
blocked every recovery.

**Cause.** The database looked only at the entry's store, which a restore clears and a move may have left.

**Fix.** It ends a job only when no store that could know the outcome is left. Otherwise the move's target decides.

**Cost.** None.

**Test.** `test_uncertain_jobs.py::test_move_ends_when_its_source_is_retired`; `commit_conditions_test.cc`:
`MoveEndsWithoutAReportOnlyWhenBothStoresAreRetired` and `RestoreOnALostServerEndsByCancellationOrRetirement`.
