# A move to the trash missed another machine's write-only descriptor

- **Found by** an independent review of the mount; it remained of [an earlier fix](trash-loses-writes.md).
- **Symptom:** a log was moved to the trash in another volume, and its later lines went to the removed original.
- **Cause:** opening a file is no call, and only read-write descriptors take a lock.
- **Fix:** after the copy, `FindWriters` has the server ask every mount that uses the volume. It replaces the test of each file's mapping lock.
- **Rejected, by reasoning:** a lock for each write-only open costs two commits.
- **Cost:** a silent mount makes the move fail after 8 s, until its locks would lapse. In the first 7 s after a restart or a move of the volume, it waits
  for mounts to return. An open between the query and the removal gets a removed file, [whose writes fail](trash-misses-logged-out-writer.md).
- **Tests:** `test_mount_trash.py`, `test_trash_faults.py`.
