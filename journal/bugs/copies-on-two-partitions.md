# Copies on a failed or retired partition confused their server

Found by the independent test of the location database and the independent test of the storage engine.

**Symptom.** A volume that was created again on a second partition went offline at the next start. Refilled read-only copies leaked. A retired copy
counted as an offline volume.

**Cause.** Two attempts of one job tied, and the server forgot the older of two copies or kept an unusable one in its slot.

**Fix.** The later creation wins. Duplicates of read-only copies are deleted, and a retired copy is dropped once the entry names another server.

**Cost.** A field in the copy's state.

**Test.** In `test_uncertain_jobs.py`: `test_read_only_copy_that_was_refilled_on_another_disk_is_stored_once`,
`test_retired_copy_of_a_restored_volume_is_not_reported_as_offline` and `test_volume_that_was_created_again_after_a_failed_sync_stays_online`. The
last depends on a random choice of partition, and passed in its one run without the fix.
