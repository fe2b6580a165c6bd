# Open: a move to the trash misses a logged-out writer

- **Found by** the independent test of [the query for writers after a logout](trash-refused-after-remote-logout.md).
- **Symptom:** a logged-out mount had a file open for writing, and the server restarted or the volume moved. Another machine moved the file to the trash. An append after the next login was synced, and was in neither file.
  25 s after a logout the move succeeds without a fault too, but `fsync` then gives `ESTALE`.
- **Cause, by reading:** the new server has no session with the mount's earlier epoch, and refuses its report of open files. It keeps the orphan during its grace period.
- **No fix was tried.** The removal could mark the orphan, so that the server refuses writes to it. That changes the protocol and the stored format.
- **Test:** `test_trash_faults.py::test_file_of_a_logged_out_writer_stays_after_a_restart`, expected to fail.
