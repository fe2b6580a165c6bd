# Open: `link` gives `ENOENT` after another name was removed

Found by a load test of growing files, under Linux 6.1.

**Symptom.** One thread linked and unlinked a second name while another called `stat`. `link` failed in 7 of 8 runs.

**Cause, by reading.** The kernel decrements its link count after the reply to UNLINK. If a concurrent reply already had the new count, that gives 0, and `link` checks it without a request.

**Not tried.** Replies could keep the old count until the unlinking thread has returned.

**Test.** `test_mount_link_counts.py`, expected to fail.
