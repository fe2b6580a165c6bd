# Open: appends that the kernel splits are accepted beyond the quota

Found by the independent test of the mount.

**Symptom.** With a quota of 4 MiB and no other machine, `write` accepted 20 MiB in appends of 1 MiB from an unaligned buffer. The rest went to `failed-writes`, and `close` gave `EDQUOT`.

**Cause.** The kernel sends such an append in two WRITEs. Both skip the check of the quota, because writing the first through would let another machine append between them.

**No fix was tried.** Draining the queue before a first part near the quota would limit the excess to one append. Refusing that part in the mount could give a false `EDQUOT`,
since the known remainder can be a second old.

**Test.** `test_mount_append_quota.py`, expected to fail.
