# A read below a directory that another machine had moved gave `ESTALE`

**Found by:** The independent record of clients' requests.

**Symptom:** 19 of 20 reads failed while an unrelated process of the same mount renamed files between directories.

**Cause:** The mount sent no notification for an expired entry, but the kernel keeps one. The lookup of the new name must then move it, and
fails if any rename holds the mount's rename lock.

**Fix:** The mount invalidates the old entry of an unused directory however old it is: when the server reports the name, or else before it answers the
lookup of the new name.

**Cost:** One notification for each such directory. If its parent's lock is held, the wait is up to 100 ms.

**Limit:** From the code, not reproduced: the kernel keeps the entry of a directory that is in use, so its lookup can still fail until the relocation.

**Test:** `tests/fault/test_stale_names.py::test_moved_directory_is_readable_during_unrelated_renames`.
