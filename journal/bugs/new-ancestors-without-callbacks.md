# `getcwd` was outdated after the move of a new ancestor

- **Found by** the independent review of [the fix for `..`](parent-of-moved-directory.md).
- **Symptom:** 24 outdated results in 9,448 random renames on two mounts, and none in 4,978 after the fix.
- **Cause:** the server withholds callbacks on directories that change often. After a relocation, the mount demanded them on the new ancestors only at its next periodic check.
- **Fix:** it demands them before it confirms the move.
- **Cost:** a call for each such ancestor. Both runs above took 100 s.
- **Test:** `test_working_directories.py`. Two fixed sequences of moves passed without the fix, so it uses random ones.
