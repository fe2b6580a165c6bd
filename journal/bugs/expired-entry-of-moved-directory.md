# A read below a directory that another machine had moved gave `ESTALE`

**Found by:** The independent record of clients' requests.

**Symptom:** 19 of 20 reads failed while an unrelated process of the same mount renamed files between directories.

**Cause:** The mount sent no notification for an expired entry, but the kernel keeps one. The lookup of the new name must then move it, and
fails if any rename holds the mount's rename lock.

**Fix:** The mount invalidates the old entry of an unused directory however old it is: when the server reports the name, or else before it answers the
lookup of the new name.

**Cost:** One notification for each such directory. If its parent's lock is held, the wait is up to 100 ms.

**Second find:** The independent record of requests showed the same for a directory that is open, or has an open file: the kernel keeps that entry. The daemon now
[relocates it](parent-of-moved-directory.md) before the move returns, with a `rename` that waits for the lock.

**Limit:** From the code, not reproduced: if the mount had no callback, lookups can fail until the relocation that the first one starts.

**Test:** `tests/fault/test_stale_names.py::test_moved_directory_is_readable_during_unrelated_renames`, and `test_moved_directory_in_use_is_readable_during_unrelated_renames`.
