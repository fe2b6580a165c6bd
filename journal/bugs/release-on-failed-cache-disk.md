# A failed cache disk kept a mount on its old release

- **Found by** the independent test of the clients.
- **Symptom:** with all servers healthy, the mount served a withdrawn release for as long as its cache disk was failed or read-only. A released volume that it had not entered gave `EIO`.
- **Cause:** a release is shown only once the cache has recorded it, so that a later mount cannot go back.
- **Fix:** if the record fails, the client asks every copy. Once all have the release, none can serve an older one, and it is shown without a record.
- **Rejected:** showing it regardless. After a repair and a remount, a lagging copy could then take the client back.
- **Still open:** the old behavior while a copy does not answer too.
- **Cost:** one call to each copy for each release, only while the disk is failed.
- **Test:** `test_cell_identity.py::test_releases_are_visible_after_the_cache_disk_has_failed`, with an expected failure for the open case.
- **Follow-up:** this fix let [a copy that is added again](readded-copy-takes-release-back.md) take a remount back.
