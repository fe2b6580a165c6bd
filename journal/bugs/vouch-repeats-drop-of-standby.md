# Open: a vouch discards a standby on a server that held the volume before

Found by the independent test of the fixes of `location vouch`.

**Symptom.** A volume leaves two servers, and returns to them as a pair while one location member is down. Both restart, and an operator vouches for that member.
The standby's copy is deleted, although the returned entry says that it is in sync, and the primary waits for it. 8f9444e deleted both copies.

**Cause, by reading.** The outdated database repeats the earlier drop before it has the saved entries. The reconciler's steps wait for those reports, but the standby's discard does not.

**No fix was tried.** Ignoring drops while reports are pending could miss a real one.

**Test.** `test_lost_location_changes.py::test_pair_on_its_former_servers_serves_after_a_vouch`, expected to fail.
