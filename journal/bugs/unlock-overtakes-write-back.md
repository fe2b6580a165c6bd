# An unlock overtook the write-back of a mapped page

**Found by** CI, under Linux 6.1. One mount stored to a mapping under `flock`, and the next holder's write on another mount was lost.
It recurred in 10 of 1,000 runs on one pair of mounts, all among the first 21.

**Cause.** The unlock purges the file's pages to collect the dirty ones. On 6.1, `fuse_launder_folio` waits only for a page that is still dirty.
If the kernel had started the write-back by itself, the purge returned while the WRITE was unread. The whole old page then reached the server after the next holder's write.

**Fix.** A purge of a file that may be mapped ends with an empty `FUSE_NOTIFY_RETRIEVE`, whose answer the kernel queues behind that WRITE.
The kernel also withholds write-backs during a truncation, `fsync` or `close`, so the unlock of a mapped file then passes through the inode's lock. No test forces that second case.

**Failed attempt.** The retrieval first named the root. The kernel refuses that for a directory, and the forced test failed in 100 of 100 runs.

**Cost.** One more message for each such purge, and one more request for each unlock of a file with mapped writes. Not measured.

**Test.** `test_unlock_waits_for_a_write_back_in_the_request_queue`, under `scripts/test_kernel.sh --short`.
