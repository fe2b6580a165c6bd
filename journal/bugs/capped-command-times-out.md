# A capped user's command timed out while it progressed

Found by the independent test of the scheduler.

**Symptom.** At 3 calls a second, `file rm -r` of 150 files failed after 90 removals.

**Cause.** Each of 128 concurrent calls had its own timeout, which only large transfers restarted.

**Fix.** The timeout also restarts while the server both refuses and completes calls of this client.

That left bandwidth caps. A call's bytes pass at once and delay the next call, so nothing completed for longer than the timeout, and the client could not tell
that from an overload. The server now announces the end of that delay, and the timeout runs from there. It also no longer charges lease replies to the cap,
since they could keep a user over a very low one forever.

**Cost.** One small frame for each connection when the delay changes. Older clients ignore it. A command that has had no call executed has made no
progress, and still times out.

**Tests.** `test_command_reports.py::test_capped_upload_does_not_time_out_while_other_files_complete`, `test_user_caps.py`.
