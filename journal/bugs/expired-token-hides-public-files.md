# An expired token was refused public files

Found by the independent test of the mount.

**Symptom.** Once its token expired, a mount gave `EACCES` for files that it could read without any token, such as a job's public software.

**Cause.** The mount kept presenting the token, and servers refuse a connection's every call for an invalid one.

**Fix.** When a server reports the expiry and the local clock agrees, the mount reads anonymously until the token file changes. It sends no mutation
meanwhile, because an anonymous one would have another owner and none of the user's locks. Calls that waited for a login still do.

The independent test of that fix found two faults. The change of user ended the connections, so mutations in flight gave `ETIMEDOUT`; it now waits for their replies, and so do public reads, which a second test found refused meanwhile.
A location lookup that met the expiry first did not withdraw the token, and now does. It also noted that a file with a lock, even the implicit one of a read-write descriptor,
cannot be read until the login, because that lock cannot be verified. The manual says so.

**Rejected.** The local clock alone: a machine whose clock is ahead would stop using a valid token. File commands keep the token, so that their error names the expiry.

**Cost.** The change of user ends the mount's connections and callbacks, as a logout does.

**Tests.** `test_mount_outages.py::test_public_file_is_readable_with_an_expired_token`, and the three that follow it.
