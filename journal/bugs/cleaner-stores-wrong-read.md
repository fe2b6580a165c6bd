# The cleaner stored a wrong read

- **Found by:** the independent test of the storage engine.
- **Symptom:** One wrong read made 64 KiB unreadable for good. A failed read excluded a segment
  until a restart.
- **Cause:** Blobs were copied unverified, and segments never retried.
- **Fix:** Only verified blobs move. Others keep their segment, which is retried with backoff.
- **Cost:** A damaged blob keeps up to 64 MiB allocated.
- **Test:** `DiskErrorTest.CleanerKeepsABlobThatFailsVerification`.
