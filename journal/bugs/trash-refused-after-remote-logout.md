# Open: another machine's logout makes a move to the trash fail

- **Found by** the independent review of [the query for writers](trash-misses-remote-writer.md), which caused it.
- **Symptom:** for about 25 s after the logout, a move to the trash in another volume waits up to 8 s and gives `EXDEV`.
- **Cause, by reading:** a mount answers through `RenewHolds`, which needs a login.
- **No fix was tried.** A mount without a login may still have writers, so the server cannot skip it. Undoing the query would lose their writes, whereas this error loses nothing.
- **Test:** `test_trash_faults.py`, expected to fail.
