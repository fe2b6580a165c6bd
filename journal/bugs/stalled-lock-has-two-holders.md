# A lock whose commit stalled had two holders

**Found by:** A search for other cases of [a server's delay that counts against a client](server-pause-ends-holds.md).

**Symptom:** Two mounts called `flock` 22 s apart while the server's disk was stuck. Both calls succeeded when it returned.

**Cause:** The hold starts when the call is executed, but the client renews only a token that it has received. The second call found the hold expired.

**Fix:** If the reply with a new token took over 10 s, the client renews it before it reports success. If it is lost, the client asks for the lock again.
This also covers a reply that the network delays, which a fix in the server would not.

**Cost:** One more call after such a delay. If that call fails, the request fails, and the lock can block others for up to 20 s.

**Test:** `tests/fault/test_server_pauses.py::test_lock_whose_commit_stalled_has_one_holder`.
