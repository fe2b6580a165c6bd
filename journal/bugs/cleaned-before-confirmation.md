# A read failed while the standby had not confirmed an overwrite

Found by reading the code, and then forced.

**Symptom.** `EIO` for intact data, while a standby was slow. Nothing was lost.

**Cause.** Readers see a mirrored commit only once the standby has confirmed it, but the cleaner reads the index, which has it from the local sync.
It found no reference to the overwritten blob, and removed the segment. The removal waited only for the local callbacks.

**Fix.** Each step of the cleaner waits for the pending commits of the mirrored volumes that it has looked at, as it did for those with relocations.

**Cost.** An empty mutation for each such volume and step.

**Test.** `CompletionTest.CleanerKeepsDataUntilTheStandbyConfirmsItsReplacement`.
