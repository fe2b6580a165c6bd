# A store under a lock undid another machine's locked write

Found by an independent review of the mount.

**Symptom.** The write-back of a mapped page sent bytes that the program had not changed: after a punched hole, after a partial unlock, under a lock
from before the open, and beyond 16,384 pages. After a punched hole it could also omit a store.

**Cause.** The page had no baseline, or one from before the hole.

**Fix.** Unlocks and downgrades track their boundaries too, and an open purges the tracked pages without a baseline. `fallocate` zeroes the baselines.
At the limit, the pages of ended locks are forgotten.

**Cost.** One purge when a file with an exclusive lock is opened read-write.

**Test.** `test_mount_mappings.py` and `PageBaselines.TracksHeldLocksBeyondTheLimit`.
