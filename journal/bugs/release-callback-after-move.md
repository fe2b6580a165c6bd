# A mount saw no further release after a move

- **Found by** the independent tests of the clients and of the location database.
- **Symptom:** a mount that had read a release from the read-write server stayed on it after the volume moved.
- **Cause:** the old server broke only the callbacks of the read-write view, and kept renewing the lease.
- **Fix:** removing, disowning and adopting a read-write copy also break the release callbacks.
- **Cost:** one check for a new release per reader.
- **Test:** `tests/fault/test_release_visibility.py`.
