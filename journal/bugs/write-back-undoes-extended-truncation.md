# A write-back restored truncated bytes after a remote extension

Found by random concurrent calls on two mounts.

**Symptom.** A mount truncated a file with a dirty mapped page. Another extended the file before that call returned. The extension had the old bytes instead of zeros.

**Cause.** The reply to SETATTR had the extended size, in case the mount had confirmed it. So the kernel kept the whole page, whose write-back it had withheld.

**Fix.** A confirmation needs a purge. If none has finished since the truncation's version, the reply has the truncation's own size, and a probe follows.

**On Linux 6.1.** A purge can finish while a write-back that began during the truncation is withheld. The purge raised the version of all pages, so that write-back
passed for a later store. It restored the truncated bytes, and a new test showed that it also undid a remote write to the remaining ones.
But `fuse_do_readpage`, `fuse_readahead` and `fuse_send_write_pages` wait for a page's write-back. So a page now keeps the version of its last READ or whole write,
and a write-back of a page from before the truncation is clipped to its size. To bound the memory, a purge's version still applies after 4,096 to 8,192 further fills of the file.

**Cost.** One probe in that race.

**Test.** `test_write_back_order.py::test_write_back_does_not_undo_a_truncation_before_a_remote_extension`, and `test_withheld_write_back_*` under `scripts/test_kernel.sh`.
