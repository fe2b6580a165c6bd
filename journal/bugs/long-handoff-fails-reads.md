# A handoff of over 3 s gave `ESTALE` to an open file of an earlier release

Found with [the first fix](open-release-lost-in-move.md), whose timeout it is.

**Symptom.** Only the read-write volume retained the release. A read failed if the move's end could not be committed for 3 s.

**Cause.** A server without a usable read-write copy answered for its read-only copy alone. The client could not tell that from a release that nobody retains.

**Fix.** That answer has a retry delay while the read-write copy is handed off, arriving or awaiting a failover. If it comes from the volume's server, an open file's read keeps asking.

**Rejected.** Waiting while the entry has a move job: a true `ESTALE` would take as long as the move, and a client without a location server never sees the job.

**Cost.** During such an outage, a read of a release that nobody retains waits instead of failing.

**Test.** `test_open_files.py::test_open_file_outlasts_a_long_handoff_of_its_only_release`.
