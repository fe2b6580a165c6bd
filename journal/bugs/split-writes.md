# One write became two calls

Found by the independent test of the mount and the independent record of requests.

**Symptom.** Another machine's record landed inside an append with over 256 buffers. A crash kept the first 2,112 bytes of a write of 600,000.

**Cause.** The kernel splits a direct write at 256 pages or buffers, and a cached one after a first page that it has not read. The queue could end a
call between the parts.

**Fix.** The daemon reads the call's length from `/proc/TID/syscall`, and that of a long `iovec` array from the caller's memory. A part waits for the
rest, and moves to the next call with it if both do not fit. Without tracing, a cached first part is recognized by its offsets; a direct one is not.

**Rejected.** Starting a new call at each possible first part would send one call for each page of a sequential writer.

**Cost.** One read of `/proc` for each direct write of 256 bytes or more. Near the quota, the parts of a write at an offset still go separately, and
the write can then be short.

**Test.** `test_mount_split_writes.py`.
