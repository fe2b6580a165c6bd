# A killed program made another program's write fail

- **Found by** the independent review of [the fix for abandoned writes](abandoned-writes.md), which caused it.
- **Symptom:** two programs on one mount and one elsewhere wrote separate ranges of a file. One was killed while the server paused. The other got `EIO`, and its bytes were not stored.
- **Cause:** a failed `close` made all queued writes of the file conditional, and a conflict failed every earlier handle.
- **Fix:** a queued overwrite records its handle. The condition and the error apply only to the handle that gave up.
- **Cost:** overwrites through different handles are not merged. Not measured. Programs that share one handle still share the error.
- **Test:** `test_abandoned_calls.py`.

## If a child kept the descriptor

- **Found by** reading the code, and listed as a known issue.
- **Symptom:** every descriptor of the file on that mount got `EIO`, and other programs' unsent writes went to `failed-writes`. A `chmod` that travelled with the
  abandoned write failed too.
- **Cause:** while the handle existed, the conflict took the path of any refused write, which has one failure count for the file.
- **Fix:** the handle records the error, and only its own unsent overwrites are dropped. After such a conflict, attached attribute changes are sent again by themselves.
- **Unchanged:** other refusals still fail every open descriptor. Their writer has had no error, and may call `fsync` on any of them.
- **Test:** `test_abandoned_calls.py::test_conflict_of_a_killed_program_*`.
