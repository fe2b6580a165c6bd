# A cached open file of a replaced release waited in an outage

- **Found by** the independent test of the fixes of open files' rights. 0.4.0 has the bug too.
- **Symptom:** a release changed an open file, and then every server stopped. `pread` of its cached bytes waited, unless the file had been read after the switch. Mappings and `sendfile` kept working.
- **Cause:** the switch forgets the file's status, and the old release's own view has none. So the GETATTR before a read needs a server.
- **Fix:** at the switch, the old release's view gets a copy of each open file's status, and shares its cached data.
- **Test:** `test_mount_open_views.py::test_cached_open_file_of_a_replaced_release_is_readable_in_an_outage`.
