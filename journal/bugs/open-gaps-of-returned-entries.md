# A rollback of all location servers lost users, revocations and volumes

Found by the independent test of [the stored entries](vouch-after-restart.md) and of [the reported positions](rollback-without-evidence.md).

**Symptom.** New users vanished and revoked tokens worked again. A volume that was created within about 5 s of the start took a lost volume's ID and hid the rollback.

**Cause.** Only a file server's next registration compared generations, and file servers returned only volume entries.

**Fix.**

- A member compares its generation with the reported positions before each change and linearizable read, and once a second. If it is behind the reports after a
  linearizable read, it proceeds as after a vouch. The reports now include the position of the user directory, which a file server saves at once.
- A member with an unproven disk answers those calls as busy until each file server has reported, or for 3 s. After a vouch it does so until the running ones have returned their records, or for 5 s.
- Each copy of the directory is compared with the database after a vouch, and returns what that lacks (`ReturnPrincipals`). A file server must not be able to change users,
  so members add a MAC to each record that they send, and take back only records with a valid one.

**What remains.** A change that precedes every report still hides the rollback: the file servers are down, or the members resume from a memory image and need not restart.
The members then have the same inputs as after a power cut or a pause, so no rule can refuse in one case and serve in the other.

- Waiting for every file server without a timeout would refuse the commands that retire a dead one.
- Treating each such start as a vouch would skip 100,000 user IDs after every power cut, and keep each pair offline until both of its servers run.

Server registrations, the member set and audit records are not returned.

**Cost.** 18 bytes for each record of the directory. After a power cut with one file server down, changes start up to 3 s later. One full read of the directory by each node after a vouch.

**Test.** `test_rollback_without_evidence.py` and `returned_principals_test.cc`. The case of a file server that is down was [fixed later](../rollback-evidence.md).
