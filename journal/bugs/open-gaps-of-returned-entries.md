# What file servers do not return to the database (not fixed)

Found by the independent test of [the stored entries](vouch-after-restart.md) and of [the reported positions](rollback-without-evidence.md). No fix has been attempted.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| A rollback of all members loses users, and volumes if changes follow at once | Only a registration detects it, by comparing generations. Recovery ignores the reported log position if every member answers | Wait for a vouch in that case too | `test_user_outlasts_the_rollback_of_the_database`, for users only |
| An entry stays obsolete until its server restarts | It names a server whose registration was lost, so it is refused. It is reported only once | Repeat refused reports | `test_entry_that_names_a_new_server_returns_after_a_vouch` |
| A purged volume is listed, and `status` is healthy. Earlier, a restart of its server exposed that | The server ignores the obsolete entry, and reports no purges | Report them | `test_purged_volume_does_not_return_after_a_vouch` |
