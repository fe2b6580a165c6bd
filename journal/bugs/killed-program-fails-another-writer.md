# A killed program made another program's write fail

- **Found by** the independent review of [the fix for abandoned writes](abandoned-writes.md), which caused it.
- **Symptom:** two programs on one mount and one elsewhere wrote separate ranges of a file. One was killed while the server paused. The other got `EIO`, and its bytes were not stored.
- **Cause:** a failed `close` made all queued writes of the file conditional, and a conflict failed every earlier handle.
- **Fix:** a queued overwrite records its handle. The condition and the error apply only to the handle that gave up.
- **Cost:** overwrites through different handles are not merged. Not measured. Programs that share one handle still share the error.
- **Test:** `test_abandoned_calls.py`.
