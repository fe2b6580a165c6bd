# accept-loss zeroed intact data

- **Found by:** the independent test of the storage engine.
- **Symptom:** With intermittent read errors, tens of MiB became zeros for 64 KiB of damage.
- **Cause:** File data was read without retries.
- **Fix:** Scans repeat a failed read, and accept-loss requires a read error to last 30 s.
- **Cost:** accept-loss blocks writes for 30 s on a bad sector. Scans spend 255 ms or more on each
  unreadable blob.
- **Test:** `DiskErrorTest.AcceptLossKeepsDataThatBecomesReadableAgain`.
