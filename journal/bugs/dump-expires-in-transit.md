# Dumps expired while they progressed

Found by the independent test of overload.

**Symptom.** At 4 Mbit/s, 15 of 16 volumes failed with "dump has ended".

**Cause.** The server's idle timeout of 10 s also ran while a chunk was in transit or was being stored.

**Fix.** The tool renews each open dump every 3 s.

**Cost.** A new call. A tool whose output is stalled keeps its snapshot pinned.

**Test.** `test_backup_stalls.py::test_dump_does_not_expire_while_its_tool_stores_a_chunk`.
