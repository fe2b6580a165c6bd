# Release 0.1.0 opened a newer partition, and served truncated data

Found by the independent test of the operator's tools.

**Symptom.** After a downgrade, which the manual says is refused, a file showed the data that a truncation had removed.

**Cause.** Hidden pages and standbys changed the meaning of a partition, but its format version stayed 1.

**Fix.** The version is 2. Opening a partition of version 1 writes a checkpoint with the new number before any commit.

**Cost.** No earlier program opens an upgraded partition. The location log and the repository keep their version, so this fix does not make earlier programs refuse those.

**Test.** `store_test.cc`: `RaisesAnEarlierFormatVersionBeforeItsFirstCommit`.
