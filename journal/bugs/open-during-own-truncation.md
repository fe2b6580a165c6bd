# Open: a file that is opened during its mount's truncation has an old size

- **Found by** the independent test of [the fix for `stat`](stat-directly-before-truncation.md). 0.4.0 has the bug as often.
- **Symptom:** after another machine's acknowledged append, one process called `truncate` while another opened the file. In 10 of 2,292 rounds, `pread` or `fstat` ended before the append. The stored file was correct.
- **Cause, by reading:** a closed file has no record of unapplied replies. So OPEN takes the truncation's size for the kernel's before the truncating thread has run, and `await_resize` does not wait for a file that is open.
- **No fix was tried.** OPEN could wait for that thread, as GETATTR of a closed file does.
- **Test:** `test_truncation_races.py::test_file_opened_during_a_truncation_has_an_acknowledged_append`, expected to fail.
