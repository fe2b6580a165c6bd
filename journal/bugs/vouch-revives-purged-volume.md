# A purged volume was listed again after a vouch

Found by the independent test of [the stored entries](vouch-after-restart.md).

**Symptom.** A vouch lost a purge. The volume was listed under its name and was unreadable, a new volume of that name was `recovered.ID`, and `status` was healthy.

**Cause.** The server ignored the obsolete entry, and reported only the entries that it still had.

**Fix.** The server marks its stored drop as a purge, and reports it after a vouch. The database erases the entry unless a command has changed it since, and passes the name on.

**Cost.** After a vouch, each start of a server reports its earlier purges again. A purge without a server, whose store was retired, is still lost.

**Test.** `test_lost_location_changes.py::test_purged_volume_does_not_return_after_a_vouch`.
