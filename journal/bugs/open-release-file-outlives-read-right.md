# An open file of a release stayed readable without the read right

- **Found by** the independent test of the clients.
- **Symptom:** after `group remove`, a logout or `user disable`, `pread` of a release's open file still returned cached data, while `open` gave `EACCES`.
- **Cause:** [the check before each `read`](open-file-outlives-read-right.md#snapshots) applied only to snapshots. And only path walks made the release check that confirms the cached rights.
- **Fix:** GETATTR of an open file makes that check when it is due. Without `r`, the GETATTR before a `read` reads a byte from the server, so it fails or waits for a login as a READ does.
- **Cost:** a reader of an open file makes one call for each lease, and waits up to 0.4 s once if no copy answers.
- **Still open:** `sendfile` and mappings send no request. The purge for snapshots polls each open file. It was not extended to releases: after a release, every client would poll
  each changed library of its running programs every 5 s, and an expired token would stop those programs.
- **Tests:** `test_mount_open_file_rights.py::*release_file*`.
- **Later:** the purge for snapshots was removed too. [ext4 keeps such pages as well](../limits-of-linux.md).
