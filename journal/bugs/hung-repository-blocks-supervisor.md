# A hung repository blocked its supervisor

Found by the independent test of overload and the independent test of backup and restore.

**Symptom.** The supervisor answered nothing and restarted no crashed server. When the mount returned, it killed its healthy server.

**Cause.** It read the nightly report on its only event loop, and counted its own stall as the server's.

**Fix.** Detached threads access the repository. The loop waits for one at most 250 ms, and meanwhile reports the last known state.

**Cost.** None.

**Test.** `test_backup_stalls.py::test_supervisor_answers_while_its_repository_hangs`.
