# A shortened `O_SYNC` write returned before it was sent

Found by the independent test of the fixes to the clients.

**Symptom.** A `writev` of 300 buffers that `RLIMIT_FSIZE` shortened was not durable when it returned.

**Cause.** The fix for [split writes](split-writes.md) took the call's length as proof of a further part, and left the flush to that part.

**Fix.** The daemon computes where the kernel splits the call. A part waits only if it ends there, below the caller's limit, and the next byte is
readable.

**Cost.** None.

**Test.** `test_mount_split_writes.py::test_shortened_synchronous_write_is_durable`.
