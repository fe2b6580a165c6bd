# Over 16,384 open files cost a mount all its locks

Found by the independent test of the mount.

**Symptom.** Another machine took a held lock, and an open removed file was deleted.

**Cause.** One `RenewHolds` listed every lock and orphan, and the server refused it whole.

**Fix.** The lists go in several calls. Only the last answers the server's query for open files.

**Cost.** None.

**Test.** `CallsTest.RenewsManyLocksInSeveralCalls`.
