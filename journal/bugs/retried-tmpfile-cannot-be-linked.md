# `linkat` of an `O_TMPFILE` file gave `ENOENT` after a retried creation

- **Found by** the independent test of recorded requests. 0.4.0 has the bug too.
- **Symptom:** the reply to the creation was lost, and the retry reached the target of a move. `open` and `write` succeeded, but 16 of 80 links failed, so the program could not keep its file.
- **Cause:** the first execution holds the unnamed file for its creator. A mount's duplicate added the orphan without that hold. The search for stored orphans then skipped it as known,
  so it got no retention either, and `LinkFile` was refused until the mount renewed its holds.
- **Fix:** a duplicate whose stored reply shows a new unnamed file holds it too. None of 160 links failed.
- **Cost:** if the mount has abandoned the call, the file stays until its session ends, as after an abandoned first execution.
- **Test:** `AMountCanLinkAnUnnamedFileWhoseCreationItRetriedAfterAMove` in `coherence_test.cc`, which failed in 8 of 8 runs without the fix.
