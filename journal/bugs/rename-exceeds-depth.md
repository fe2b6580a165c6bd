# A rename exceeded the limit on depth

- **Found by:** the independent test of the storage engine.
- **Symptom:** Files that a rename had put below depth 2,048 could be neither read nor removed.
- **Cause:** The moved tree's height was not checked.
- **Fix:** A rename that moves a directory down, into depth 64 or more, reads its tree. A tree over
  1,984 levels high can still pass the limit, until it is moved back.
- **Cost:** Such a rename takes time for each moved entry.
- **Test:** `LimitsTest.RenameMovesNoDirectoryBelowTheMaximumDepth`.
