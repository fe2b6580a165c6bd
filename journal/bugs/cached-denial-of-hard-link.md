# A mount kept refusing a newly shared file

Found by the independent test of access checks.

**Symptom.** After `chmod 755` of a private directory with a hard link, a reader's mount gave `EACCES` for the file for some seconds.

**Cause.** Opening a directory breaks no other callback, and the file's rights were cached under its other name.

**Fix.** The client does not answer from its cache for an unreadable file with several names. Breaking the volume's callbacks instead would do so for each directory that `tar` extracts.

**Cost.** One call for each status of such a file.

**Test.** `test_access_defaults.py::test_opened_directory_shares_its_hard_links_at_once`.
