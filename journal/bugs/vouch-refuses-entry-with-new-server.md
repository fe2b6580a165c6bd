# A vouch lost the entries that named a new server

Found by the independent test of [the stored entries](vouch-after-restart.md).

**Symptom.** A vouch lost a server's registration and a move. When that server started, the volume was offline until its own server restarted.

**Cause.** The database refused an entry that named an unregistered server, and the report was not repeated.

**Fix.** Each registration repeats the reports that name the server. Until then the database takes the entry without that server's read-only copy, as an earlier state.

**Rejected.** Omitting a standby too: it may have been promoted.

**Cost.** A command or a new standby term before the registration makes the omission final. An entry whose standby or move target is unregistered waits for that server.

**Test.** `test_lost_location_changes.py::test_entry_that_names_a_new_*`.
