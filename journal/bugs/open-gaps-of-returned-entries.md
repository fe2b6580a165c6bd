# What file servers do not return to the database (not fixed)

Found by the independent test of [the stored entries](vouch-after-restart.md) and of [the reported positions](rollback-without-evidence.md). No fix has been attempted.

| Symptom | Cause | Possible fix | Test |
|---|---|---|---|
| A rollback of all members loses users, and volumes if changes follow at once | Only a registration detects it, by comparing generations. Recovery ignores the reported log position if every member answers | Wait for a vouch in that case too | `test_user_outlasts_the_rollback_of_the_database`, for users only |
