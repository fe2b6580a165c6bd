# A writer on another mount kept a killed process waiting

Found by a review of intermittent tests, in `test_waiting_append_can_be_interrupted`.

**Symptom.** In an outage, a killed appender did not exit while an append on another mount of the machine waited too.

**Cause.** The holder of the [inode's lock](../inode-lock.md) yields only if no blocked thread may write to the file. It compared only inode numbers,
which all mounts of a volume share.

**Fix.** The scan omits a descriptor whose mount has another device in the thread's `mountinfo`. A detached mount is not listed there, and still counts.

**Cost.** One more file of `/proc` for each blocked writer.

**Test.** `test_mount_append_outages.py::test_waiting_append_of_another_mount_does_not_delay_a_signal`.
