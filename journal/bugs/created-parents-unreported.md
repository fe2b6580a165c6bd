# `put` and `mkdir --parents` exited with 1 after creating directories

Found by the independent test of the clients and the independent record of requests.

**Symptom.** Status 1 promises that nothing changed, but the parents remained.

**Cause.** Path resolution did not count what it created.

**Fix.** It does, and the commands exit with 3. `test_depth_limit_applies_to_administrators` had expected the wrong status, and now expects
3 and then 1.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_created_parents_make_a_failure_partial`.
