# Damage to many files was never repaired

- **Found by:** the independent test of the storage engine.
- **Symptom:** With 40,000 damaged files, the check and `accept-loss` failed with a reply over 8
  MiB.
- **Cause:** A reply listed every range with its path.
- **Fix:** Replies list what fits and count the rest. Repair goes through the list in pages.
- **Cost:** One more scrub and one more read of the source for each page.
- **Test:** `test_damage_beyond_the_size_of_a_reply_is_repaired` in
  `tests/fault/test_damaged_data.py`.
