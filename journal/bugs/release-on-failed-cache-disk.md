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

## Second fix: count the gap in advance

The open case came from asking for proof at the moment of the failure. A later mount cannot learn of that failure from the failed disk, so each mount now records in advance that it may leave a gap,
and takes that back when it ends with all records synced. Releases are shown at once, and recorded in the background, which also covers a disk that hangs.
After a gap, a mount takes each volume's latest release from a linearizable lookup, or without a majority from all copies. The database commits a release before any copy serves it.

- **Rejected, by reasoning:** a record in `/run`, which a reboot loses. Requiring the database's release of every mount, which keeps new mounts from a lagging copy in an outage. Showing an unrecorded
  release once all location servers have it, which leaves the bug whenever one of them is down too.
- **Cost:** a crash also counts as a gap. Afterwards each released volume costs one lookup, and waits if only lagging copies are up, or if a copy and the majority are both down.
- **Tests:** `test_failed_cache_disk.py`.
