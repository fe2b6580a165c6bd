# `volume set` had no effect during a move

Found by the independent test of the location database.

**Symptom.** The old quota applied, and the former owner could still grant herself rights.

**Cause.** A volume's steps run in turn, so the update waited for the transfer.

**Fix.** The command asks the server to store the settings, and returns when they are in force.

**Cost.** `volume set` exits with 3 if the volume's server is down.

**Test.** `test_commit_conditions.py::test_settings_are_in_force_during_a_move`.
