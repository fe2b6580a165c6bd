# A vouch deleted both copies of a pair on servers that held the volume before

Found by the independent test of the fixes of `location vouch`.

**Symptom.** A volume leaves two servers, and returns to them as a pair while one location member is down. Both restart, and an operator vouches for that member.
One or both copies were deleted, in one run for all of 20 volumes. 8f9444e also lost both.

**Cause.** The outdated database repeats the earlier drop before it has the saved entries. The reconciler's steps waited for those reports, but a pair's steps did not.

**Fix.** A pair without an entry runs no step until the reports are answered and a later poll is current.

**Rejected.** Ignoring drops while reports are pending could miss a real one.

**Second bug, found by reading.** The repeated drop replaced the saved entry on disk. A crash before its report committed lost the entry, and with it the volume's current copy. So did a
report that the database refused because the standby's server had yet to register. Now a drop of an entry from before the vouch repeats the report, and the reply decides: the server saves
the drop if the database has a later state, and goes back to its entry if the database has an earlier one.

**Cost.** None in a cell without a vouch.

**Test.** `test_lost_location_changes.py::test_pairs_on_their_former_servers_serve_after_a_vouch` failed in 2 of 4 runs without the fix, and in 0 of 20 with it.
The two `test_repeated_drop_*` tests there show the second bug.
