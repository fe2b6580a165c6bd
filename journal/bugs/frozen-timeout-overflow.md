# A long `frozen_timeout` killed every new server

Found by the independent test of access control and administration.

**Symptom.** With `3650d`, the supervisor killed the server as it started.

**Cause.** The timeout overflowed when it was multiplied for the startup.

**Fix.** The elapsed time is divided instead.

**Cost.** None.

**Test.** `RestartPolicy.LongFrozenTimeoutKillsNoStartingServer`.
