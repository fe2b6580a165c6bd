# The model test of a standby failed on busy CPUs

Found by a run of the unit tests on a loaded machine.

**Symptom.** `StandbyMatchesModelAcrossFailovers` with seed 3 found a blob without an owner, in 2 of 24 runs on two busy cores.

**Cause.** The test was wrong. It counted between two commits of a background collection, which had erased the blob's owner but not yet two later versions. No snapshot showed those, and the live version did not refer to the blob.

**Fix.** While deleted snapshots await their collection, the count ignores the references of versions that no snapshot shows. Their ownership, the total of live bytes and the workload are unchanged.

**Cost.** None.
