# Rotating the authority cut off running mounts

Found by the independent test of access checks and administration.

**Symptom.** Reads and writes timed out once a server had its new certificate.

**Cause.** A process read `ca.pem` once.

**Fix.** A new connection reads the file again, at most once a second.

**Cost.** That read.

**Test.** `test_credentials.py::test_running_mount_follows_a_rotation_of_the_authority`.
