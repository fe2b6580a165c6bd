# A write with a late reply hid another machine's later write

Found by the independent record of requests.

**Symptom.** A write was stored, but its reply was delayed or lost. Another machine overwrote the bytes. The first mount then read its own, indefinitely.

**Cause.** READ applied all queued writes to the server's data, even those that the data had already superseded. The page counted as current, so nothing purged it.
`lseek` likewise showed the end of a write that was since truncated.

**Fix.** An open file tracks a version that has none of its queued writes. If the data is newer, a write was sent, and the queued writes would change the
data or the size, the request waits for their replies and starts again.

**Rejected.** A purge at the late reply would leave the reads before it wrong. Always waiting for sent writes would add a commit to many reads of a program's own data.

**Cost.** That wait, mostly while another client changes the file.

**Test.** `test_write_back_order.py::test_write_with_a_late_reply_hides_no_later_change`.
