# `volume remove` destroyed a volume that was renamed

Found by the independent test of the location database.

**Symptom.** `rename a kept` and `remove a --purge` both exited with 0, and `kept` was gone.

**Cause.** A command resolved the name, and changed the volume by its ID in a later call.

**Fix.** Each such request carries the name, which the database checks when it commits.

**Cost.** None.

**Test.** `commit_conditions_test.cc`: `ChangeOfARenamedVolumeIsRefused`;
`test_commit_conditions.py::test_command_that_waits_for_its_turn_skips_a_renamed_volume`.
