# A mount refused an overwrite of its own bytes

Found by the independent record of requests.

**Symptom.** One thread truncated a file. Within 100 ms another, which the daemon might not trace, wrote a body and then its header. `close` gave `EIO`.

**Cause.** Until the first thread's next request, size 0 remained a possible end of the file. So the header could have been an append, which must overwrite nothing.

**Fix.** SETATTR and WRITE both hold the inode's lock, so a later WRITE proves that the size was set. Only CREATE of an existing file sets it without that lock.

Random concurrent calls then showed a second cause. A short READ whose data preceded an extension added the old end, although it fetches that data again. It no longer does.

**Cost.** None.

**Test.** `test_write_back_order.py::test_untraceable_thread_overwrites_its_bytes_after_a_truncation` and
`KernelFileTest.ShortReadFromBeforeAnExtensionAddsNoEndOffset`.
