# A mapped store undid an `O_DIRECT` write of the same mount

Found by a lead of an independent review of the mount.

**Symptom.** After `pwrite` and `fsync` on a read-write `O_DIRECT` descriptor, the file had the old bytes.

**Cause.** The daemon took every write of such a descriptor for a cached one. A store faulted the old page in during the write, and the whole page was
written back.

**Fix.** A WRITE with a lock owner is direct, so its pages are purged before the reply.

**Cost.** None.

**Test.** `test_mount_mappings.py::test_store_to_a_mapping_keeps_a_direct_write_of_its_mount`.
