# A healthy disk reported checksum failures

- **Found by:** the independent test of the storage engine.
- **Symptom:** A release of scattered writes raised the metric.
- **Cause:** A chunk rewrite read blobs that were not written yet.
- **Fix:** Those reads are not counted.
- **Cost:** None.
- **Test:** `DiskErrorTest.OverwritingAnUnwrittenBlobIsNoChecksumFailure`.
