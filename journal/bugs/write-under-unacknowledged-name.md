# A write was acknowledged before the new name of its file

- **Found by** the independent test of recorded requests.
- **Symptom:** a rename waited for a partitioned client's lease. A write to the renamed file returned meanwhile, and that client then read the replaced file.
- **Cause:** a mutation waited only for the invalidations of its own inodes.
- **Fix:** it also waits for an unacknowledged mutation that has named its inode, or has moved a directory of its volume.
- **Cost:** the move of a directory that an unreachable client caches delays the volume's other writers for the rest of that lease.
- **Test:** `test_stale_names.py::test_write_is_not_acknowledged_before_the_new_name_of_its_file`.
