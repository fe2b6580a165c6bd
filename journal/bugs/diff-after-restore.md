# volume diff hid removals after a restore

- **Found by:** the independent test of the storage engine.
- **Symptom:** It listed unchanged files as added, and omitted those that the release then withdrew.
- **Cause:** Without a common snapshot, it compared with an empty volume.
- **Fix:** It lists the volume and a copy of the release, and compares them by inode, size and
  change time.
- **Cost:** It refuses if either has over 20,000 paths, until the next release.
- **Test:** `test_diff_compares_a_restored_volume_with_its_last_release`.
