# A symlink to a hard-linked file gave `ENOENT` at a switch of releases

- **Found by** the independent test of path walks during releases.
- **Symptom:** 11 of 221,000 calls failed in 87 releases, each of which replaced the symlink and removed its old target. None failed without the second link.
- **Cause:** a switch recorded only the last name of each node. The revalidation of its other name then used up the path walk's only `ESTALE`.
- **Fix:** the node of a release's file with several links keeps every name that the kernel has got, and a switch records them all. With 0.3 s between releases, 20 of 280,000 calls failed before, and none of 285,000 afterwards.
- **Cost:** 48 bytes for each node, and the memory of those names.
- **Test:** `test_release_visibility.py::test_symlink_to_a_hard_linked_file_is_found_at_a_switch`, where a frozen mount holds the walk. It replaces a load that failed only by chance.
