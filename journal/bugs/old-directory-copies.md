# A restart brought back revoked access

Found by the independent test of access checks and administration.

**Symptom.** After a reboot without the database, a supervisor obeyed a revoked `admin.token`. A file server whose first disk returned admitted a
disabled user.

**Cause.** The supervisor kept its copy of the directory in the runtime directory. The file server read the copy on its first partition, however old.

**Fix.** The supervisor keeps it in its log directory. The file server loads the copy with the latest position, and removes the others.

**Cost.** None.

**Test.** `test_revocation.py::test_supervisor_refuses_a_revoked_token_after_a_reboot_without_the_database` and
`test_returning_disk_brings_back_no_old_copy_of_the_users`.
