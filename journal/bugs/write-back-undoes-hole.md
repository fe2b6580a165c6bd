# A mapping's write-back undid a hole

Found by the independent record of requests.

**Symptom.** One thread punched a hole while another stored to the same page. The old bytes returned to the hole.

**Cause.** The kernel zeroes its pages only after the reply to FALLOCATE. Earlier write-backs were queued behind the hole.

**Fix.** A hole or zeroed range counts as a [direct write](direct-write-beside-mapping.md): write-backs omit it, and its pages are purged before the reply.
Omitting bytes loses a store if the call then fails, as it could for a direct write. So both keep those bytes, and queue them after a failure.

**Cost.** One purge for each hole in a file that is open read-write and has pages.

**Test.** `test_write_back_order.py::test_write_back_does_not_undo_fallocate` and `test_refused_overwrite_loses_no_store`.
