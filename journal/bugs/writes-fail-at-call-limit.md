# Accepted writes failed on a healthy server

Found by the independent test of the mount.

**Symptom.** With 900 files being written over a slow link, `fsync` failed for hundreds of them.

**Cause.** 32 calls for each file exceeded the client's limit of 16,384, and a call beyond it failed at once.

**Fix.** A mount's calls wait at the limit, and renewals are exempt from it. Once a volume has 1,024 writes in flight, each file sends one at a time.

**Cost.** None measured.

**Test.** `CallsTest.MountWaitsAtTheCallLimit`.
