# Writes and write-backs overtook `open(O_TRUNC)`

Found by the independent record of requests.

**Symptom.** On one mount, a mapping's write-back during the open restored the old contents. After an append that overlapped the open, `sendfile`, and rarely
`read`, showed an empty file.

**Cause.** With `FUSE_ATOMIC_O_TRUNC`, OPEN truncates without the inode's lock, and write-backs continue. The kernel then sets the size to 0 twice, the second
time without a request.

**Fix.** The mount no longer asks for that capability. The kernel follows OPEN with SETATTR, as for `truncate`. CREATE still has the flag, and can find a file
that another client has just named. It then replies with the new size, or with `ESTALE` if this mount has the file open, so that the kernel repeats the call with OPEN.

**Rejected.** Clipping write-backs during OPEN would leave the second change of the size, whose time the daemon cannot observe.

**Cost.** One more FUSE request for each truncating open of an existing file. Other writers of the file on that mount wait for it.

**Test.** `test_write_back_order.py`, the three tests of a truncating open.
