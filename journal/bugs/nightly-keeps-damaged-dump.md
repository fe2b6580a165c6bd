# The nightly run succeeded with a dump that lacked repaired data

Found by the independent test of the operator's tools.

**Symptom.** The run dumped a volume with a gap, repaired it, and exited with 0. `status` was healthy, but a restore of that night lacked the range.

**Cause.** The dump precedes the check, and only damage that remains is reported.

**Fix.** The run dumps each such volume again after the check. A failure of that dump fails the run.

**Cost.** One more dump of each repaired volume.

**Test.** `test_standby_and_damage.py::test_nightly_run_dumps_a_volume_again_after_its_repair`.
