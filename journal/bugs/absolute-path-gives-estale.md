# An absolute path gave `ESTALE` while the working directory moved

- **Found by** the independent review of [the fix for `..`](parent-of-moved-directory.md), which caused it.
- **Symptom:** creations in the old parent failed 7 times in 16 moves.
- **Cause:** the mount assumed that `..` had led there. The calls waited for the relocation while they held the lock that it needs.
- **Fix:** a call proceeds if `/proc` shows that its paths are absolute and have no `..`. A first version also trusted paths through `/proc/self/cwd`, and created files in the old parent.
- **Still open:** a caller that the mount may not trace can get the error, as can paths with `..`. It lasts while several such callers retry without a pause, because the lock is never free.
  A symlink to `/proc/self/cwd` is not recognized.
- **Test:** `test_working_directories.py`.
