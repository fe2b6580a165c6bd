# A capped user's command timed out while it progressed

Found by the independent test of the scheduler.

**Symptom.** At 3 calls a second, `file rm -r` of 150 files failed after 90 removals.

**Cause.** Each of 128 concurrent calls had its own timeout, which only large transfers restarted.

**Fix.** The timeout also restarts while the server both refuses and completes calls of this client.

**Cost.** None measured. A bandwidth cap at which one call's bytes take longer than the timeout still fails the command.

**Test.** `test_command_reports.py::test_capped_upload_does_not_time_out_while_other_files_complete`.
