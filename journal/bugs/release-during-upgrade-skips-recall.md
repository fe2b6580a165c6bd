# During an upgrade, a release lacked changes of a write-behind mount

Found by the independent review of 0.8.0, by reading. It was in no release.

**Symptom.** The new `cellfs volume release` succeeded against a file server of 0.7.0, and the release lacked changes that had returned before the command began.

**Cause.** [An earlier fix](snapshot-skips-backlog-recall.md) moved the recall of the lease from the command into the file server. An upgrade installs the command before it restarts the servers, so for that time neither made the recall.

**Fix.** The command again makes the read of 0.7.0 first. Against an old server, the result is as in 0.7.0. A new server still makes its own recall.

**Test.** `test_new_command_releases_a_backlog_on_a_previous_server`. It fails without the fix only if `CELLFS_PREVIOUS_BIN_DIRECTORY` names the programs of 0.7.0.
