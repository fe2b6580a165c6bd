# New volumes were placed on a server whose disk hung

Found by an independent test of the guarantee that volumes can be created while one file server stays broken.

**Symptom.** Every `volume create` without `--server` timed out, and `balance` planned moves to that server.

**Cause.** The server still called the database, and its failovers had left it with the fewest volumes. Nothing told the database or the tools of its disk.

**Fix.** After 10 s, the server's load report and its list of partitions name the stuck partition. Members count the server as busy in their commands, and the tools omit the server.

**Failed attempt.** Omitting only that partition's capacity made the server seem fuller. In the independent test, `balance` then started moves from the stuck disk, and waited for them.

**Second find.** The independent test of the operator's tools retired the stuck partition, as `status` advises. The server stayed excluded without a message, and `server drain` found no space.
A retired partition no longer counts as stuck, and the tools warn of a server that they omit.

**Rejected.** Counting it as unresponsive, which would also allow commands that need a stopped server.

**Limits.** Being busy is the fourth criterion of placement. The server can still be chosen for a copy in a further zone, or if all others are busy or nearly full.

**Cost.** One field in each of the two messages.

**Test.** `test_standby_disk_failure.py::test_placement_avoids_a_server_whose_disk_is_stuck`, and `test_stuck_partitions.py::test_balance_omits_a_server_until_its_stuck_partition_is_retired`.
