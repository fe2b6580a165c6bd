# A full log disk dropped audit entries

Found by the independent test of access checks and administration, and that of overload.

**Symptom.** 22 entries for 61 deletions, and the first entry after space returned was lost too.

**Cause.** A failure was only logged, and left half a line.

**Fix.** The file keeps 256 KiB allocated beyond its end. A call that cannot be recorded is refused. An entry after half a line starts a new one.
Refusing without a reserve was rejected, because freeing a full disk takes audited calls.

**Cost.** Once the reserve is used up, backups and restarts of that node fail until the disk has space.

**Test.** `test_credentials.py::test_full_log_disk_drops_no_audit_entry`.
