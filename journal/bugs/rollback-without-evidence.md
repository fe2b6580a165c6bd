# A machine that was rolled back as a whole went unnoticed

Found by a review of the project's own records.

**Cause.** A file server with the disk and runtime directory of time T is in the same state as one that lost power at T. Two such location members and two outdated ones
likewise equal four members that lost power. Only other machines can tell the difference, and they were not asked.

**Fix.** Each file server sends `ReportPositions` to every member within 20 ms of a change, and otherwise every 250 ms. It needs no majority.

- It has the stores' positions. A restarted file server gets them back before it serves. The undetected loss shrinks from 5 s, or the whole of an outage of the majority, to 20 ms.
- It has the last log entry that the server has seen, which [its disk keeps](vouch-after-restart.md). A member that would recover from unproven disks waits if none has that entry,
  so the intact member is elected when it returns.
- A registration names the last generation that the server has seen. A database that is behind it proceeds as after a vouch, and the file servers return their entries.
  This covers the rollback of all members, or of the only one, and [later](open-gaps-of-returned-entries.md) also its users and groups.

**What cannot be fixed.** If no reachable machine knows of the lost change, the two cases have the same inputs, so no rule can serve in one and refuse in the other.

- Closing the 20 ms needs another machine's confirmation before each acknowledgement. That is a standby. Announcing a position before its sync would make each crash look like a rollback.
- Refusing to serve after every unclean start needs an operator after each power failure. Waiting for all five members lets one dead member stop the database.
- Comparing ctimes would pass the test, which copies files, but not detect a restored disk image.

**Cost.** Up to 50 small calls a second from each file server to each member. After a power cut with one member down, the others recover in 3 s instead of 1 s.

**Test.** `test_rollback_without_evidence.py`. [A later check](../rollback-evidence.md) fixed the case of a late file server, and made the last 20 ms an assumption.
