# A logout ended uncontended locks

Found by the independent test of logins.

**Symptom.** If anybody could list a volume's root, a logout of over 5 s ended the mount's locks there, and failed the writes and mapped stores under them.

**Cause.** The mount renewed its locks anonymously. The server found none for that user, and the mount took them for lost.

**Fix.** While logged out, such a reply counts as a refused renewal.

**Cost.** A lock that was taken anonymously after a logout is reported lost only by a write, or at the next login.

**Test.** `test_mount_outages.py::test_lock_outlasts_a_logout_in_a_volume_that_anybody_can_list`.
