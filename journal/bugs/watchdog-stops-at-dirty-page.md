# A frozen daemon's dirty page left all later pages in use

Found by the independent record of requests. The old reads were a known issue.

**Symptom.** A daemon was paused with a dirty mapped page, and another machine wrote to a later page. The mapping showed old data there. A store to
those bytes was lost although `msync` succeeded, because the server [skips](mapped-page-undoes-remote-write.md) remote writes that are newer than the page.

**Cause.** `invalidate_inode_pages2_range` goes through a file in order and waits for each dirty page's write-back. So the watchdog's purge stopped at the first.

**Fix.** That wait keeps the page locked and unmapped. If a purge is still running at the next scan, the watchdog purges 16 parts of the range, and splits
each part whose thread blocks, down to single pages.

**Rejected.** Only a baseline of every page would show which bytes a program changed. Reporting all skipped bytes as `EIO` would fail the stores that conflict
with nothing. Starting all write-backs at once needs a descriptor, and `open` needs the daemon.

**Cost.** Four idle threads, and up to 512 after such a pause.

**Still open.** Pages beyond those threads, and a watchdog that is frozen too. `sendfile` reads a valid page without its lock, so it still sees the dirty page
itself. The size is revoked only after the whole purge.

**Test.** `test_write_back_order.py::test_frozen_daemon_keeps_a_store_after_a_remote_write` and
`test_mount_exit.py::test_frozen_daemon_with_a_dirty_page_serves_no_stale_page`.
