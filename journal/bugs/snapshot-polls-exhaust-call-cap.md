# Open: a snapshot's open files use up a call cap

- **Found by** the independent test of [the purge of a snapshot's open files](open-file-outlives-read-right.md#snapshots), which caused it.
- **Symptom:** with 500 idle open files and a cap of 50 calls a second, a save took up to 9.4 s. With 900 files and a cap of 1,000 it took 0.7 s. Without a cap, 3,000 files delayed nothing.
- **Cause:** each file's status is fetched every 5 s, and those calls are not limited.
- **No fix was tried.** One call at a time, or batches, would leave room for others. The purge stays, because data that stayed readable without the right was worse.
- **Test:** `test_mount_open_views.py::test_idle_snapshot_files_do_not_exhaust_a_call_cap`, expected to fail.
