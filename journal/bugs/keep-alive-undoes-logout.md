# `login --keep-alive --keytab` undid a logout

Found by the independent review of the logout fixes.

**Symptom.** A logout during a renewal exited with 0, and a new valid token then appeared in the file and was kept alive.

**Cause.** Only a renewal without Kerberos checked the token file again before it stored the result.

**Fix.** A renewal from a keytab does so too, and the command ends.

**Cost.** None.

**Test.** `test_kerberos.py::test_keep_alive_with_a_keytab_does_not_undo_a_logout` holds the KDC's reply.
