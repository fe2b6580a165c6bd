# Punched holes bypassed the quota

- **Found by:** the independent test of the storage engine.
- **Symptom:** A user with a 1 MiB quota filled a partition.
- **Cause:** One byte kept a 64 KiB blob live in the chunk where a hole ended.
- **Fix:** That chunk is compacted too.
- **Cost:** One more chunk rewrite for each hole.
- **Test:** `PunchedHoleTest.FreesTheChunkInWhichItEnds`.
