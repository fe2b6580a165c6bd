# An absent client's open removed file was deleted early

Found by an independent review of the mount.

**Symptom.** A client that missed over 2,048 invalidations in an outage got `ESTALE` for a removed file that it had open.

**Cause.** The overflow ends the session, and the table of open files took that for the end of the client.

**Fix.** Such a session keeps its orphans for as long as an idle one.

**Cost.** The files of a dead client can stay for a day, outside the quota.

**Test.** `OpenFileTableTest.AnAbsentHolderKeepsItsOrphanAfterItsInvalidationsOverflow`.
