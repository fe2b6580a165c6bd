# The manual contradicted itself

- **Found by:** the independent listing of the promises.
- **Symptom:** The manual of 0.1.0 had 19 pairs of statements that could not both hold.
- **Cause:** A rule was summarized on one page and given with its conditions on another.
- **Fix:** Rewriting the manual had removed seven pairs: the outage that locks survive, the count of exceptions for reads that the kernel
  answers, the rights for locks, maintenance's share, full dumps, the time before a retirement, and a lookup that races with a removal.
  For the other twelve, the summary now has the condition that the reference and the code had: the causes of `EIO`, mode bits on shared mounts,
  ACL changes in cached snapshots, a release across a remount, errors under overload, a failed partition, the metrics endpoint, the backup role,
  visible memberships, `group list`, the file count of a byte quota, and the delays of three alerts.
- **Cost:** None. No behavior changed.
- **Test:** None compares two sentences. `test_manual.py` checks the commands and links.
