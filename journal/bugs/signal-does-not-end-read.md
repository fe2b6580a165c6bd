# A handled signal did not end a waiting `read`

Found by the independent test of the mount.

**Symptom.** A program with a SIGINT handler stayed in `read` for as long as its server was down.

**Cause.** The reader waits for a page that read-ahead has locked. Only a fatal signal ends that wait, and the kernel never interrupts a background request.

**Fix.** A waiting READ polls its thread's signals twice a second, and fails if the thread is in a reading call with an unblocked termination signal. The kernel then
reads the page synchronously, and interrupts that request. Page faults are left alone, because their failure is SIGBUS.

**Not fixed.** A reader that waits for another thread's read-ahead. Renames between directories and calls in one directory also still wait for a call that waits for its server:
Linux holds `s_vfs_rename_mutex` and the directory's `i_rwsem` until the daemon replies. Once the mutation is sent, an earlier reply could only be a false success or an
unknown outcome.

**Test.** `test_kernel_locks.py`.
