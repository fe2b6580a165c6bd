# The decay of a table's copy went unnoticed

- **Found by:** a review of the project's own records.
- **Symptom:** Keys were lost once the second copy of a table failed too, however long after the
  first.
- **Cause:** Nothing read the mirror, or cold parts of the tables.
- **Fix:** The store reads both copies of every table in each 6 hours, and replaces a damaged one.
- **Cost:** Those reads. A checkpoint can wait for the verification of one table.
- **Test:** `TableDamageTest.ScrubReplacesEachDamagedCopyBeforeTheOtherFails`.
