# `link` gave `ENOENT` after another name was removed

Found by a load test of growing files, under Linux 6.1.

**Symptom.** One thread linked and unlinked a second name while another called `stat`. `link` failed in 7 of 8 runs.

**Cause.** The kernel decrements its link count after the reply to UNLINK or RENAME. If a concurrent reply already had the new count, that gives 0, and `link` checks it without a request.

**Fix.** While the request runs, replies give a count of at least 2 and are not cached. Afterwards, another thread's GETATTR or LOOKUP waits until `/proc` shows that the caller has run.

**Failed attempt.** Adding 1 to every lower count also counted names that another machine had removed. The independent test of the fix found that.

**Cost.** If another machine removes all other names meanwhile, `stat` shows 2 instead of 1. If that caller keeps computing, the first `stat` waits until it has used three clock ticks. A listing of another directory does not wait, nor can anything wait for a caller outside the daemon's PID namespace.

**Test.** `test_mount_link_counts.py`. Without the fix, the case with a preempted `unlink` failed in 3 of 3 runs under Linux 7.3. That with `rename` passed, as did the plain load.
