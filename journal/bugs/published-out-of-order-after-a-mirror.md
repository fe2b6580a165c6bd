# A commit was published before an earlier one when a mirror ended

- **Found by** an independent reader, before any release had it. See [that test](../independent-test-of-commit-path.md).
- **Symptom:** after an eviction or a standby's switch, the server could serve and build on the older of two acknowledged writes.
- **Cause:** a volume's commits keep their order because the pending ones share a loop. A mutation without changes did not count as pending, although it has a position in the mirror's queue.
  While its loop stalled, the next commit chose another loop and waited behind it. The mirror was then detached, so a third commit bypassed the queue and was published first.
- **Fix:** with a mirror, such a mutation counts as pending. Without one, nothing waits behind it, and counting it would let a stream of failing calls keep the log syncing.
- **Test:** `CommitsArePublishedInOrderAcrossTheEndOfAMirror`.
