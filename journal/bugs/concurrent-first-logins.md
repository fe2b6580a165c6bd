# One of several first logins had an empty `/cell`

Found by CI, in two tests of three simultaneous logins. 0.3.0 has it too.

**Symptom.** One login never got its mount: in 3 of 72 runs, 2 of them with the programs of 0.3.0.

**Cause.** `/cell` did not exist yet. pam_namespace creates it, and fails if another login does so between its check and its `mkdir`. That session then has no namespace.

**Fix.** The login hook, which runs first, creates the directory. Afterwards, 0 of 144 runs failed.

**Cost.** One `mkdir` for each login.

**Test.** `test_mount_login.py::test_concurrent_first_logins_both_get_their_mount`, which stops one login before that `mkdir`.
