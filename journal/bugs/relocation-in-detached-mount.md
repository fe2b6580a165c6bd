# After `umount -l`, a moved working directory gave `ESTALE` indefinitely

- **Found by** the independent review of [the fix for `..`](parent-of-moved-directory.md), which caused it.
- **Symptom:** paths through `..` failed, and each remote change of the directory took 1.2 s.
- **Cause:** the relocation started at the mount's former path.
- **Fix:** if that path leads to another device, the daemon reaches its root through `..` from `/proc/TID/cwd`, or from a descriptor of the thread that opened a directory.
- **Still open:** if no process that the daemon may trace works in the mount or has opened a directory, there is no such path. Ending the relocation instead would let `..` lead to the old parent.
- **Test:** `test_working_directories.py`, with an expected failure for the open case.
