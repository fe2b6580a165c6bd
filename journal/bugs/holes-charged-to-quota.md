# Holes between many small records were charged

- **Found by:** the independent test of the storage engine.
- **Symptom:** 16 KiB of records in a sparse file used 1 MiB of quota.
- **Cause:** A chunk with over 16 extents was rewritten without any hole.
- **Fix:** A rewrite fills only holes under 1 KiB, which still bounds the extents of a page.
- **Cost:** A sparse page can have 256 extents instead of 64.
- **Test:** `LimitsTest.HolesBetweenManyRecordsAreFree`.
