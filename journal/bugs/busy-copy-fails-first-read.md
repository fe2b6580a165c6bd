# A busy copy failed the first read after a failure of the cache disk

- **Found by** the search for the cause of one failure of `test_releases_are_visible_after_the_cache_disk_has_failed[False]` under load.
  That failure did not recur in 54 runs with stalls or busy CPUs, so its cause is inferred from the code and from forced orders.
- **Symptom:** with a read-only cache disk and all servers up, the first read of a released volume gave `EROFS`.
- **Cause:** [without a record](release-on-failed-cache-disk.md), the client asked each copy once, and all within 2 s. A busy reply counted as a missing release.
  A user's cap causes one, and so does a handshake that waits for 60 ms. A later switch is repeated every second, but the first has no release to fall back on.
- **Fix:** the query is repeated after a busy reply, and the first switch waits 10 s.
- **Cost:** while the cache disk has failed and a copy is silent, that read fails after up to 10 s instead of 2 s: 5 s with a paused copy.
- **Test:** `test_failed_cache_disk.py`.
