# A standby was deleted to make room for its replacement

Found by a review of the project's own records. It remained from [catch-up-reverts-standby.md](catch-up-reverts-standby.md).

**Symptom.** If a full copy or a move did not fit beside an out-of-sync standby, the server deleted that first. A loss of the primary during the transfer left no copy.

**Cause.** The code preferred a new standby to the old one.

**Fix.** The fill or move fails and names the remedy. Only a standby whose contents a restore has replaced is still deleted for space.

**Cost.** If no other server has room either, the standby stays out of sync until an operator frees space or removes it.

**Test.** `test_full_disks.py::test_standby_is_kept_if_a_second_copy_does_not_fit`.
