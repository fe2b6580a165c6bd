# `file put` and `file get` ignored `--timeout` on a stalled pipe

Found by the independent test of the clients.

**Symptom.** Both waited without limit.

**Cause.** The timeout applied only to calls.

**Fix.** With `--timeout`, they poll a pipe before each read or write.

**Cost.** With `--timeout`, a pipe is written 4 KiB at a time.

**Test.** `test_command_reports.py::test_timeout_applies_to_a_stalled_pipe`.
