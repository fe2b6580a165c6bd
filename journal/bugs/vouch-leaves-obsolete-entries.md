# Volumes went offline after a vouch that lost their changes

Found by the independent test of the operator's tools.

**Symptom.** A vouch lost a move, a failover or a `remove-standby`. The volumes went on serving. After the next restart of their servers they were offline, or served an older copy.

**Cause.** Running servers ignore entries that are older than those in their memory. Nothing corrected the database.

**Fix.** When a server learns of a vouch, it reports the entries that it has. The database takes each that is newer than its own, unless it has changed that volume since.

**Rejected.** Treating the vouch as an import would make every volume wait for its adoption, and needs a tool to choose between a primary and its promoted standby.

**Cost.** One report of each entry for each vouch. Servers that had restarted needed [a second fix](vouch-after-restart.md).

**Test.** `test_lost_location_changes.py`.
