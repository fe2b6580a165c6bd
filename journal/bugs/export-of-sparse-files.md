# Exported sparse files had wrong contents or names

**Found by:** The independent test of backup and restore.

**Symptom:** GNU tar extracted wrong bytes for compiler output, and both tar programs cut long names
of sparse files to 98 bytes, so that files overwrote each other.

**Cause:** GNU tar reads each range of a sparse map as whole blocks, and our ranges were exact.
libarchive 3.6 takes a sparse file's name from its truncated ustar header.

**Fix:** Ranges are rounded to 512 bytes, and a file whose path does not fit the header is stored
without a sparse map. Cost: the holes of such a file take space in the archive.

**Test:** `tests/integration/test_backup_archives.py`, with GNU tar and bsdtar.
