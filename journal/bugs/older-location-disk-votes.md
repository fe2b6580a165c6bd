# A location member voted with an older disk

Found by the independent test of the location database.

**Symptom.** A volume with an acknowledged write ceased to exist.

**Cause.** The proof in the runtime directory was only a count of writes. It restarted at 0 on a refilled mount point, and could be restored with the
disk.

**Fix.** A new proof starts at the wall time, and records the log's ctime.

**Cost.** An `fstat` for each write. A member whose log was touched recovers before it votes.

**Test.** `data_directory_test.cc`: `ProofDoesNotCoverALogThatWasRestoredWithIt` and `ProofOfARefilledMountPointExposesTheOlderDisk`.
