# A trailing slash in `data_directories` stopped a file server

Found by the independent test of access control and administration.

**Symptom.** The server did not start once an added partition was also configured with a trailing slash.

**Cause.** It compared the paths literally, and opened the store twice.

**Fix.** It compares normalized paths.

**Cost.** None.

**Test.** `test_command_reports.py::test_added_partition_may_be_configured_with_a_trailing_slash`.
