# `volume remove` waits for the former primary after a failover

Found by the independent test of the fix of `volume remove --purge`. **Open;** no fix was tried.

**Symptom.** The primary froze just before the removal, and its standby took over afterwards. The command exited with 3 after 30 s, naming the former primary. The removal stood.

**Cause.** `await_servers` looks the volume up again to follow a change of its server, but `LookupVolume` omits removed volumes.

**Test.** `test_volume_names.py::test_removal_follows_a_failover`, an expected failure.
