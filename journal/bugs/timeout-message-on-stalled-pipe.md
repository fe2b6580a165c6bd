# `file get --timeout` hung on its own error message

- **Found by** a rerun of the independent test of the clients.
- **Symptom:** with `2>&1` into a stalled pipe, the command never exited.
- **Cause:** it reported the timeout to the same full pipe.
- **Fix:** it omits the message of a timeout if standard error stays full for 1 s.
- **Cost:** only the exit status then shows the failure.
- **Test:** `test_command_reports.py::test_timeout_applies_to_a_stalled_pipe_that_also_takes_the_errors`.
