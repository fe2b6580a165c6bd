# A late `chmod` zeroed appended bytes in the page cache

- **Found by** a load test of [the previous fix](preempted-chmod-restores-former-size.md), once in 60 runs.
- **Symptom:** where `sendfile` is cached, it returned a zero for a byte that another machine had appended, and that it had returned before. The kernel's size was right.
- **Cause:** the thread that applies a reply sets the size, and edits the page cache afterwards without any lock that readers take. After SETATTR with a larger size,
  `fuse_do_setattr` calls `truncate_pagecache_range(oldsize, size - 1)`, which zeroes exactly the new bytes. A reader may have fetched them by then, and a pipe may refer to their page.
  In Linux 6.12, `fuse_change_attributes` likewise zeroes what lies beyond the size of a LOOKUP, READDIRPLUS or LINK reply, which can be a later append.
- **Fix:** these replies no longer extend a file that the kernel knows. SETATTR and LINK raise the size first, with `notify_store`, which edits no page. They hold the inode's lock, so they
  need not wait for the previous reply's margin. LOOKUP and READDIRPLUS repeat the former size without a timeout, and the next GETATTR or OPEN raises it.
- **Rejected:** invalidating the attributes before every such LOOKUP reply. The kernel then ignores the mode too, so a file that was rewritten and made executable elsewhere could not be run.
- **Wrong guess:** the suspected cause was LOOKUP. I held a looking-up thread on a locked page with a real-time process, and got no zeros in 24 attempts: its stack
  showed that Linux 7.3 waits for that page only in `invalidate_inode_pages2`. The same method cannot force SETATTR, because the server delays a `chmod` until the append is acknowledged.
- **Test:** `test_mount_growing_files.py::test_preempted_local_change_zeroes_no_spliced_bytes` keeps the spliced bytes in a pipe, which widens the window. Its `chmod` case failed in 3 of 20 runs on 0.6.0, and in none of 40 with the fix.
  `test_lookup_leaves_the_growth_of_a_file_to_the_daemon` always fails on 0.6.0.
- **What remains** is the [assumption](../../docs/internals/guarantees.md#assumptions) about preempted threads, for replies that lower a size, for the CREATE of an existing file,
  and for a file that grows again during each of eight notifications.
