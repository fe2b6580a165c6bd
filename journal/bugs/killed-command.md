# A killed command's change began later

- **Found by** earlier testing, and listed as a known issue.
- **Symptom:** a `file put` was killed while its server was paused, and replaced the file once the server resumed.
- **Cause:** a socket keeps what arrived before a reset, and the server checked only the call's deadline, for which a killed caller cannot wait.
- **Fix:** a call's deadline passes when its connection ends.
- **Cost:** a mutation that was waiting when its connection broke is executed only by its retry. If the network loses the reset but not the call, only the
  deadline applies: a server cannot tell a dead caller from a silent one. A location change that a member has begun to process keeps its deadline too.
- **Test:** `test_abandoned_calls.py::test_put_is_not_executed_after_it_is_killed`.
