# A write-back restored truncated bytes after a remote extension

Found by random concurrent calls on two mounts.

**Symptom.** A mount truncated a file with a dirty mapped page. Another extended the file before that call returned. The extension had the old bytes instead of zeros.

**Cause.** The reply to SETATTR had the extended size, in case the mount had confirmed it. So the kernel kept the whole page, whose write-back it had withheld.

**Fix.** A confirmation needs a purge. If none has finished since the truncation's version, the reply has the truncation's own size, and a probe follows.

**Still open.** On Linux 6.1 a purge can finish while a write-back that began during the truncation is withheld. That write-back has the old bytes, and looks
like one of a later store. `test_withheld_write_back_does_not_undo_a_truncation` fails there.

**Cost.** One probe in that race.

**Test.** `test_write_back_order.py::test_write_back_does_not_undo_a_truncation_before_a_remote_extension`.
