# Tests that freeze a daemon hung or lost the daemon

Found by repeating the tests of frozen mounts under load.

**Symptom.** In 2 of 60 runs, `Mount.pause` never returned. Once, three tests got `ENOTCONN` from their frozen mounts, and a daemon exited abnormally.

**Cause.** `waitid` reports a stop only when every thread has stopped. The `inode-locks` thread was in state D, waiting for its own daemon's reply to a lookup.
Daemons also shared pytest's process group. If the shell that had started pytest in the background exited, the group was orphaned, and a stopped daemon died of
`SIGHUP`. That gives the second symptom on demand; the logs of the original failure are lost.

**Fix.** `pause` waits until every thread is in state T or D. Each daemon has its own process group.

**Second find.** In CI, an `fsync` succeeded directly after `Cell.pause_node`, which only sent `SIGSTOP`. The kernel stops a process's other threads once one of them has run and handled the signal,
so a server on busy CPUs can still answer. Servers and daemons now share `stop_process`, which waits for every thread.
In its independent test, a server whose main thread was starved stored a write after 33 of 226 plain signals, and after 0 of 226 with that wait.

**Test.** Every test that calls `Mount.freeze` or `Cell.pause_node`.
