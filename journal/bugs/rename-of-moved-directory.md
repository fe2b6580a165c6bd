# `rename` of a directory that another machine had moved gave `ESTALE`

Found by a stress test of [the fix for `..`](parent-of-moved-directory.md): 1,091 of 4,499 renames failed, and none of 2,865 afterwards.

**Symptom.** After another machine had moved a directory to another parent, `rename` from there to a third one failed until something looked the new path up.

**Cause.** The kernel still had the directory under its old parent. Moving that entry needs the mount's rename lock, which the caller already held.

**Fix.** If `/proc` shows that the caller is renaming that very name, its lookup gets a new placeholder node with an entry that is not cached. The kernel renames
the placeholder, and the next lookup moves the real directory.

**Still open.** A caller that the mount may not trace can get `ESTALE` if no callback has reported the move, unless it calls `stat` first, as `mv` does. A reported move removes or relocates the old entry
before it returns. The error needs a file that is open below the directory, and a retry that overtakes the relocation, as one with directory descriptors does.

**Test.** `test_stale_names.py`, with an expected failure for the open case.
