# A rollback to disks from before an upgrade lost users and revocations

Found by the independent test of [the rule versions](mixed-members-diverge-after-vouch.md), once. A regression of that fix.

**Symptom.** All members ran 0.4.0 on disks that 0.3.0 had written last. A new user was gone, and a disabled user's token worked again.

**Cause.** Such a database lists each member as outdated until it registers again. The first registration starts the recovery. A member dropped the records that arrived before the last one, and replied with success.

**Fix.** For 3 s after the vouch the member replies busy. After that it keeps the records, and logs them once no member is outdated. No rule of the state machine has changed.

**Rejected.** Replying busy for as long as a member is outdated: the file servers would get no new revocation meanwhile.

**Cost.** After a vouch with a member of 0.3.0, the file servers follow the directory up to 3 s later. Deferred records are in one member's memory: they take effect only when the last member has registered, and [a restart before that drops them](restart-drops-deferred-users.md).

**Since 0.5.0** no record is deferred, and the test is [deleted with that mechanism](restart-drops-deferred-users.md).
