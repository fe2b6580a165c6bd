# Open: a symlink to a hard-linked file gives `ENOENT` at a switch of releases

- **Found by** the independent test of path walks during releases.
- **Symptom:** 11 of 221,000 calls failed in 87 releases, each of which replaced the symlink and removed its old target. None failed without the second link.
- **Probable cause, by reading:** a switch records only the last name of each node. The revalidation of its other name then uses up the path walk's only `ESTALE`.
- **No fix was tried.**
- **Test:** `test_release_visibility.py::test_symlink_to_a_hard_linked_file_is_found_during_releases`, expected to fail.
