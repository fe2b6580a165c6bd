# `rmdir` took 100 ms while two machines contended for the name

- **Found by** the independent review of [the fix for expired entries](expired-entry-of-moved-directory.md), which caused it.
- **Symptom:** two mounts that looped over `mkdir` and `rmdir` of one name made about 140 rounds each in 4 s, and 19 calls of each took 100 ms.
- **Cause:** a mount invalidated the uncached entry of every directory that the server reported, in case it had moved. The notification waited for the parent's lock, whose holder waited for that very confirmation.
- **Fix:** the server says when a mutation has moved no directory, and the mount then sends no such notification. The same loop made about 600 rounds.
- **Cost:** one field in the wire protocol. With an earlier server the delay remains.
- **Test:** `test_stale_names.py::test_removal_does_not_wait_for_a_locked_parent_on_another_mount`.
