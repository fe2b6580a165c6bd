# A segment was removed before a checkpoint

- **Found by:** the independent test of the storage engine.
- **Symptom:** Log damage destroyed a file that was already checkpointed.
- **Cause:** The cleaner removed segments to which the checkpoint referred.
- **Fix:** Removal waits for a checkpoint, unless a full disk prevents one.
- **Cost:** Space returns up to 10 s later. A nearly full disk writes more checkpoints.
- **Test:** `DiskErrorTest.CleanerRemovesNoSegmentThatTheCheckpointNeeds`.
