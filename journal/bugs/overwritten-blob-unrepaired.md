# A partly overwritten blob was never repaired

- **Found by:** the independent tests of storage and backups.
- **Symptom:** One flipped bit in overwritten bytes left 60 KiB unreadable, although a backup had
  them all.
- **Cause:** Repair fetched only the live part, while the checksum covers the whole blob.
- **Fix:** A damaged range names its blob's whole range, which repair fetches.
- **Cost:** None.
- **Test:** `test_damage_to_an_overwritten_part_of_a_blob_is_repaired` in
  `tests/fault/test_damaged_data.py`.
