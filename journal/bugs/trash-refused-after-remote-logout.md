# Another machine's logout made a move to the trash fail

- **Found by** the independent review of [the query for writers](trash-misses-remote-writer.md), which caused it.
- **Symptom:** for about 25 s after the logout, a move to the trash in another volume waited 8 s and gave `EXDEV`. The unmount of a mount that had been idle for 5 to 25 s did the same.
- **Cause:** the server asks each session, and a session belongs to one user. A logout closes its connection, and the mount can no longer authenticate as that user.
  An unmount surrendered only the leases that were still valid.
- **Fix:** after a change of user, the client presents the epochs of its earlier sessions on each connection (`PresentEpochs`). The server sends their queries there, and applies the
  answers and a surrender to them. The proof is the random session ID with the epoch. An unmount also surrenders a lease that lapsed in the last 20 s.
- **Rejected:** skipping a mount without a login. It may still have writers, whose data waits for the next login.
- **Cost:** one new call, which an earlier server refuses, so the error lasts until both sides are upgraded. A logout reconnects to each server that was used in the last 25 s.
- **Test:** `test_trash_faults.py`.
