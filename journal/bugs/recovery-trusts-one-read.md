# Recovery trusted one read

- **Found by:** the independent test of the storage engine.
- **Symptom:** One wrong read of the log dropped acknowledged commits.
- **Cause:** A checksum mismatch was final at once.
- **Fix:** A frame is read three times, with the page cache evicted in between.
- **Cost:** Two more reads at the end of each segment.
- **Test:** `BadLogSectorTest.OneWrongReadOfAFrameCostsNothing`, and the same of a blob.
