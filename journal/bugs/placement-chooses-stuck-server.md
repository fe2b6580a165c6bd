# Placement chooses a server whose only disk hangs

Found by the independent test of the operator's tools.

**Symptom.** After its volumes had failed over, such a server had the fewest, and got every new volume. `volume create` without `--server` ended at its timeout.

**Cause.** `score_server` avoids only servers that do not poll, and this one does. Nothing tells the database of a stalled partition.

**Still open.** No fix was tried. The server would have to report the stall in its polls, so that a member adds it to a command's `unresponsive_servers`.

**Test.** `test_placement_avoids_a_server_whose_only_disk_is_stuck`, an expected failure.
