# The reply to an unlock revealed the remaining quota

Found by the independent test of the access fixes.

**Symptom.** A user who could only read a share, or had no access to the volume at all, got its remaining quota to the byte, and could watch it change.

**Cause.** Every mutation's reply has `available_bytes`. A shared lock needs only `r`, and releasing locks needs no right. The cap of 256 MiB hid only a larger remainder.

**Fix.** A caller who cannot list the root gets the remainder only if the mutation has found a right to change an inode, or if the session's last such inode still gives that right. The others get 0, which makes a mount write through.

**Rejected.** Omitting the field means "no quota" to every mount. A constant would hide a full volume from a writer after each unlock. A flag in the session would outlast `unshare`.

**Test.** `test_only_a_writer_learns_the_remaining_quota_from_a_lock`.
