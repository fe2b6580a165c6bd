# A file that was opened during its mount's truncation had an old size

- **Found by** the independent test of [the fix for `stat`](stat-directly-before-truncation.md). 0.4.0 has the bug as often.
- **Symptom:** after another machine's acknowledged append, one process called `truncate` while another opened the file. In 10 of 2,292 rounds, `pread` or `fstat` ended before the append. The stored file was correct.
- **Cause, by reading:** a closed file has no record of unapplied replies. So OPEN takes the truncation's size for the kernel's before the truncating thread has run, and `await_resize` does not wait for a file that is open.
- **Fix:** after its update of the size, OPEN waits while the truncating thread has its reply and is runnable.
- **Cost:** if that thread has returned and stays busy, one `open` waits until it has used about 30 ms of CPU time, or for 1 s.
  Without that limit, the independent test of this fix measured 6 s beside a truncator of idle priority. A thread that stalls for longer before it applies its reply can still cause the bug.
- **Test:** `test_truncation_races.py::test_file_opened_during_a_truncation_has_an_acknowledged_append` failed 12 of 12 runs on two busy cores without the fix, and none of 20 with it.
