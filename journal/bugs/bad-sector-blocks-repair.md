# A bad sector blocked repair

- **Found by:** the independent test of the storage engine.
- **Symptom:** The check failed although the backup had the data.
- **Cause:** Repair returned at the read error of the damaged blob.
- **Fix:** An unreadable blob is replaced like one with a wrong checksum.
- **Cost:** None.
- **Test:** `DiskErrorTest.BadSectorIsReplaced`.
