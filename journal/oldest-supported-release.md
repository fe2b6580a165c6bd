# Servers from before 0.4 are no longer supported

**Problem.** The design review listed code that ran only beside programs of 0.3.0 and earlier. CI ran none of it against such a program, and one part
[lost users and revocations](bugs/restart-drops-deferred-users.md).

**Deleted.** The deferral of returned users, the tool that imitated an old member, and the checks that were skipped if a server omitted a field.

**The minimum protocol version could not be raised.** The review proposed that, but 0.2.0 to 0.4.1 all announce version 3 in the same `Hello`, so a minimum of 4 would end the rolling upgrade from 0.4.1.
Programs now announce 3 to 4, so that the next release can refuse 0.4. Old servers are refused by what they send: a member's command with a rule version below 3, and a position report without
`returned_generation`. Old clients need no code of their own, and still work. Neither refusal was run against an old program.

**The gate on the members' rule versions stays, for replays.** Up to 0.4.1 a command was logged with the sender's version, and applied under the lowest of the registered members. Without the gate, a stored log from
an upgrade would replay to other volume IDs. It can go with rule versions 0 to 4, one release after a release that writes a snapshot at its start.

**A member now exits at a higher rule version,** instead of applying it under its own rules. That alone would stop the old members of every later rolling upgrade. So a new command is logged with the highest version that all registered
members have.

**Test.** `rule_version_test.cc`; `test_upgrade.py` from the programs of 0.4.1.
