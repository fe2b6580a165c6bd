# A move to the trash misses a logged-out writer

- **Found by** the independent test of [the query for writers after a logout](trash-refused-after-remote-logout.md).
- **Symptom:** a logged-out mount had a file open for writing, and the server restarted or the volume moved. Another machine moved the file to the trash. An append after the next login was synced, and was in neither file.
- **Cause:** the new server has no session with the mount's earlier epoch, and refuses its report of open files. It keeps the orphan during its grace period.
- **Fix:** only a move to the trash removes a file with `expected_data_version`. The server marks that orphan, and refuses changes to it, so the mount reports `ESTALE` and saves the data in `failed-writes`.
  That also covers a mount that is cut off, and an open between the query for writers and the removal, whose loss the independent test of the mount showed without a fault.
- **Still open:** the move itself succeeds. The mark is in memory, so a second restart or move loses it. The orphan lasts for 20 s after the first, or while a mount has it open.
- **Rejected, by reasoning:** a reserved extended attribute would keep the mark, but extends the stored format, and needs space during a removal. Refusing every write to an orphan of an earlier process would fail programs that use unlinked files.
  Refusing the move for the whole grace period would fail it after every restart, and a logout can last longer.
- **Cost:** a change to a file without a name takes one more mutex. Not measured.
- **Test:** `test_trash_faults.py::test_append_of_a_missed_writer_fails_and_is_saved`, with an expected failure for each open case, and `test_append_after_a_late_open_is_not_lost`.
