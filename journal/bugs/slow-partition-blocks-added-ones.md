# A slow partition kept added ones closed

- **Found by:** the independent test of the storage engine.
- **Symptom:** After a restart, a healthy added partition served only when the configured one had
  opened.
- **Cause:** The start waited for one configured partition before it read the links to the added
  ones.
- **Fix:** It reads them after 5 s.
- **Cost:** None.
- **Test:** `test_added_partition_serves_while_the_configured_one_is_opening`.
