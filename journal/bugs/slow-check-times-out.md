# A slow check timed out although it progressed

An independent test reported that `check run` stalled under overload. A search for that stall found this timeout.

**Symptom.** The check of a volume whose data is only in a snapshot failed after 240 s on a slow disk, and would fail again each night.

**Cause.** The tool allowed 2 min, and 1 s for each MiB of the current data. The work also covers snapshots, and yields to users. The server continued the abandoned check beside its retry.

**Fix.** The tool waits for up to a day. The server ends a check once the partition has completed no write for 60 s, or none of its check threads has run for 5 min.

**Not found.** A check that stops under overload. Floods of calls, reads and writes by 1 to 1,000 users, also on the slow disk, left checks and backups progressing.
The slowest case was a flood of creations and removals: three such volumes of 8 MB took about 25 s. Comparing their snapshots used all of maintenance's 8% of the CPUs.
A counter in `resolve_node` showed under eight retries for any node, so concurrent writes do not starve its reads.

**Cost.** A file server of an earlier release ends no check by itself. If its disk hangs during an upgrade, the check waits until the command's `--timeout` or for a day.

**Test.** `test_slow_checks.py`.

**Correction, by reading.** Its independent test saw that one check that hangs forever would make every later one fail at once, after 5 idle minutes. A check now also counts from its own start. `WorkersTest.StallOfAnEarlierCheckDoesNotCountForALaterOne` shows that.

**Regression,** found by the independent test of the operator's tools. On a disk whose reads hung, each group of 16 volumes then waited its own 5 minutes. A check now counts from its own start only while
a thread is free (`WorkersTest.StallOfAllThreadsCountsForALaterCheck`).
