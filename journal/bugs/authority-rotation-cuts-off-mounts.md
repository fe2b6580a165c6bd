# Rotating the authority cut off running mounts

Found by the independent test of access checks and administration.

**Symptom.** Reads and writes timed out once a server had its new certificate.

**Cause.** A process read `ca.pem` once.

**Fix.** A new connection starts a read of the file on another thread, at most once a second. The first version read it on the event loop, and
the independent test of the fixes froze a mount with a `ca.pem` in an unreachable home. A file that a mount has covered is ignored.

**Cost.** That read.

**Test.** `test_credentials.py::test_running_mount_follows_a_rotation_of_the_authority` and
`test_mount_reconnects_while_its_authority_file_is_blocked`.
