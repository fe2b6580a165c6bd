# A check succeeded although it could not read the standbys

Found by the independent test of the operator's tools.

**Symptom.** While the reads of a standby's disk hung and its writes completed, `check run` exited with 0 after 5 minutes, and later at once. It had verified only the primaries.

**Cause.** The primary dropped every transient error of the standby's check, since such a standby is normally evicted. The timeout of a stalled check counted as one.

**Fix.** That timeout is reported as a failure of `NAME.standby@NODE`.

**Cost.** None. The test waits for the 5 minutes.

**Test.** `test_slow_checks.py::test_check_fails_if_the_reads_of_a_standby_hang`.
