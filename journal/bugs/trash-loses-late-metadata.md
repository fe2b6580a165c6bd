# A move to the trash lost a late change of metadata

- **Found by** the review of [the last check's fix](trash-name-leads-to-removed-original.md#changes-of-metadata).
- **Symptom:** a confirmed `chmod`, `utime` or `setxattr` between the last check and the removal reached neither file. The query for writers can make that take seconds.
- **Cause:** the removal depended only on the version of a regular file's data.
- **Fix:** each removal names the inode's version, in the new field `expected_version`. The removal of a directory's entries or of another hard link changes that too. So if it differs from the copy's,
  the mount compares the mode, times and extended attributes, and names the current version. A changed original stays.
- **Limit:** a directory's modification time is not compared once an entry has been removed, because that sets it.
- **Cost:** one more call for each directory and repeated hard link. An earlier server ignores the field, which leaves the time from the mount's comparison to the removal.
- **Test:** `test_trash_faults.py::test_change_of_metadata_after_the_last_check_is_kept`, where a frozen mount holds the query.
