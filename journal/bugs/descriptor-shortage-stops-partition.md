# A lack of descriptors stopped a partition

- **Found by:** the independent test of the storage engine.
- **Symptom:** The partition stayed offline after the shortage.
- **Cause:** EMFILE counted as a disk failure.
- **Fix:** Checkpoints and segment creation are retried.
- **Cost:** None.
- **Test:** `RecoveryTest.CheckpointsResumeAfterADescriptorShortage`.
