# One damaged commit dropped all later ones

- **Found by:** a review of the project's own records.
- **Symptom:** A flipped bit or bad sector in the log, and then a crash, rolled back every volume of
  the partition.
- **Cause:** The log had one copy of each commit.
- **Fix:** Each frame of the log carries a copy of the previous frame's operations, which recovery
  replays in its place.
- **Cost:** Operations are logged twice; file data is not. Readers of version 1 skip the copy as
  data without a description.
- **Test:** `StoreTest.DamagedCommitIsReplayedFromItsCopy`,
  `BadLogSectorTest.CostsNoCommitInTheMiddleOfTheLog`.
