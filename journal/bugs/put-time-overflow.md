# `file put` stored the year 2300 as 1715

Found by the independent test of the clients.

**Symptom.** The modification time wrapped around.

**Cause.** The conversion to 64-bit nanoseconds overflowed.

**Fix.** It uses the mount's saturating conversion.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_put_saturates_a_distant_modification_time`.
