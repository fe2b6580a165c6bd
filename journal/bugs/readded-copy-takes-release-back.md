# A copy that was added again took a remount back to an older release

- **Found by** the independent test of [the fix for a failed cache disk](release-on-failed-cache-disk.md), which caused it.
- **Symptom:** a copy was removed while it was down, and a mount showed the next release without a record. The copy was added again, and started while the others were down. A remount got its older release.
- **Cause:** the mount had asked only the listed copies. The returning server never learned of the removal, so it kept its release.
- **Fix:** a new copy's entry has release 0, and its server now reports nothing until it has the current one. If a mount's first answer comes from such a copy, the mount requires the entry's release.
  A server reports no release before its entries are current, because a cached one can precede the removal.
- **Rejected, by reasoning:** requiring the entry's release from every copy would keep new mounts from a lagging copy during an outage. A refusal in the server would miss the time until it has the new entry.
  Ignoring the report in the location database would change how its log is replayed.
- **Cost:** a new mount waits for another copy, instead of using a lagging one whose entry has release 0. That includes a copy whose disk was absent for a while. Entries of an import are exempt, since their release may be lost.
- **Test:** `test_cell_identity.py::test_copy_that_is_added_again_does_not_take_a_mount_back`.
