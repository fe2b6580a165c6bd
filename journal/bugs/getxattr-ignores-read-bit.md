# `getxattr` ignored the owner's read bit

- **Found by** reading the code beside the same mistake in `setxattr`.
- **Symptom:** on a private mount, a program could read the extended attributes of a file with mode 0200.
- **Cause:** the kernel leaves that check to the daemon, and the server checks only the ACL.
- **Fix:** the daemon applies the mode before it returns a value. A missing attribute still gives `ENODATA`, so files without any need no further call.
- **Test:** `test_mount_posix.py::test_extended_attributes_of_an_unreadable_file_can_be_listed_but_not_read`.
