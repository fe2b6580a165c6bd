# A missed night skipped its share of the scrub

- **Found by:** the independent test of backups.
- **Symptom:** After a night without a run, some volumes were not read for two periods.
- **Cause:** The share depended only on the date.
- **Fix:** The report records the next day to scrub, and a run covers all days since. A night with
  failed checks is repeated once.
- **Cost:** The run after an outage reads more.
- **Test:** `test_nightly_scrub_makes_up_for_a_missed_night` in `tests/fault/test_damaged_data.py`.
