# A directory read error aborted the server

- **Found by:** the independent test of the storage engine.
- **Symptom:** EIO from listing one partition stopped all of them.
- **Cause:** The directory iterator threw an exception.
- **Fix:** The store uses the increment that returns an error.
- **Cost:** None.
- **Test:** `RecoveryTest.ErrorWhileListingSegmentsFailsOnlyThatOpen`.
