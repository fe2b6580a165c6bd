# An open file lost its release in a move

Found by the independent test of temporary copies.

**Symptom.** Only the read-write volume retained an open file's release. Reads gave `ESTALE` during its move, and permanently if the source kept a read-only copy.

**Cause.** That copy answers `kStale` instead of a redirect, so the client never looked the volume up. During the handoff, the target also denies having the volume.

**Fix.** Before such a read fails, it repeats the lookup and asks the read-write server again for 3 s. A hold that gets `kStale` from that server also starts a lookup.
A redirect from the copy was rejected: readers of a dropped release would wait for the read-write server instead of switching.

**Cost.** A true `ESTALE` takes 3 s. Longer handoffs needed [a second fix](long-handoff-fails-reads.md).

**Test.** `test_open_files.py::test_open_file_follows_the_move_of_its_only_release`.
