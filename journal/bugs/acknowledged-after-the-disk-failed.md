# Held changes were acknowledged after their only disk had failed

- **Found by** an independent reader, before any release had it. See [that test](../independent-test-of-commit-path.md).
- **Symptom:** the new primary's disk failed during the [catch-up after a handover](one-copy-after-handover.md), and the waiting commands succeeded at once. The standby lacked their changes.
- **Cause:** a copy that is not intact abandons the catch-up, and that released the held replies as successes.
- **Fix:** no mutation and no `AwaitAcknowledgement` is acknowledged while its partition is unusable. A mutation's outcome is then unknown, so the client retries, and a standby that has the commit answers.
  Checking only replies that had been held was not enough: the retry found its stored result before the volume's route refused calls.
- **Test:** `test_held_write_is_not_acknowledged_after_its_only_disk_has_failed`.
