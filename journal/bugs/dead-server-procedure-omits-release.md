# The procedure for a dead server left a release unreadable

Found by the independent test of the operator's tools.

**Symptom.** A volume and its only read-only copy were on that server. After the documented commands it had no readable release, and the advised `volume release` failed when it was advised.

**Cause.** A release needs a second holder while a copy is configured on another server, and `server remove` replaces the dead copy only after the restore.

**Fix.** The procedure ends with a second `restore-server`, which renews those releases, and the error names `server remove`.

**Rejected.** Omitting retired servers from the quorum. The release would commit with one holder.

**Test.** `test_restored_releases.py::test_release_of_a_dead_server_is_made_again_after_its_removal`.
