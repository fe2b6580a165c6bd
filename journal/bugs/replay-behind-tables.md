# A short replay mixed two states

- **Found by:** the independent test of the storage engine.
- **Symptom:** After a crash during a checkpoint, with log damage, a file showed the contents of
  another.
- **Cause:** The replay ended before the position of the tables.
- **Fix:** The tables store their checkpoint, and recovery continues from it in that case.
- **Cost:** Each new table holds a copy of the checkpoint.
- **Test:** `RecoveryTest.ReplayThatEndsBeforeTheTablesKeepsTheirState`.
