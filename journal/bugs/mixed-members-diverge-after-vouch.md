# Members of two releases diverged after a vouch

Found by the test of the fixes of volume IDs and returned users, which had caused it.

**Symptom.** After a vouch or a rollback during a rolling upgrade, a new volume had different IDs on old and new members.
If a user had been lost, the old member exited at the unknown command that returns it.

**Cause.** An upgraded member used rule version 3 and the new command without knowing whether the others could apply them.

**Fix.** Members register their rule version. While one of 0.3.0 is registered, commands are applied under version 2, and returned users are not logged.
The database's state decides, not the command, because a member with an empty disk writes the vouch's command.

The test of that fix found two more rules without the condition: the IDs that `restore-cell` skips, and the time of a revocation.

**Cost.** A recovery is that of 0.3.0 while the recovered database lists such a member, also if that member is lost or has yet to register again.

**Test.** `ReturnedPrincipalsTest.VouchSkipsIdsAsAnOutdatedMemberDoes` and `DatabaseTest.ImportSkipsPrincipalIdsAsAnOutdatedMemberDoes`. The omission of the command was checked only by hand, with the programs of 0.3.0.
