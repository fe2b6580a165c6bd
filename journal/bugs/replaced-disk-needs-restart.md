# A disk that was replaced at the same path needed a restart

Found by the independent test of the storage engine.

**Symptom.** `partition add` refused the new disk, so all other disks of the server had an outage.

**Cause.** A store opens its files by path, and could not be closed while its server ran. It would have written to the new disk.

**Fix.** Every 100 ms, a store compares its segment directory with the one that it opened. If they differ, it stops, closes RocksDB and opens no further file. `partition add` waits for that.

**Cost.** One descriptor for each store. The old store keeps its memory and one of the 64 partition slots until a restart. If a call hangs on the old disk, the restart is still needed.

**Test.** `test_missing_disks.py`: `test_disk_is_replaced_under_a_running_server` and `test_volumes_are_restored_to_a_disk_that_was_replaced_without_a_restart`.
