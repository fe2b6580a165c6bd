# Samba confirmed saves into the local directory below an absent mount

Found by the independent test of the clients.

**Symptom.** A save while the gateway's mount restarted succeeded, and the new mount hid it.

**Cause.** The recipe gave the directory to the share's account, because fusermount3 needs write access.

**Fix.** The directory belongs to root and a group that only the mount's unit has, and the share refuses new connections while nothing is
mounted. The second measure alone would not cover open connections.

**Cost.** Existing gateways need the step in the changelog.

**Test.** The [gateway](../gateway.md) has replaced that recipe. `test_gateway.py` kills a mount under an open SMB connection.
