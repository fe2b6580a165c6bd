# A failed disk gave `EIO` although the standby was in sync

**Found by** the independent record of requests.

**Symptom.** Mutations that arrived just after the first failed write got `EIO`. If the volume was only read, every read did, for 14 to 18 s.

**Cause.** A stopped store answered with a final error until the next health check changed the route. A failed read of file data never stopped the store.

**Fix.** A stopped store answers users as the route does: the volume is offline. After a failed read of file data, the store writes and syncs its lock file, and stops if that fails too.

**Cost.** One sync for each read of a bad sector. A disk that fails only reads still gives `EIO`, like damaged data, and so can a read of uncached metadata before the store has stopped.

**Test.** `test_standby_disk_failure.py`.
