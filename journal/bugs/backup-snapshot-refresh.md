# A new backup snapshot aborted the readers of the previous one

- **Found by** the independent test of the clients.
- **Symptom:** `volume snapshot` aborted a running `file get` from `NAME.backup`, and files that were open in `OldFiles/backup` gave `ESTALE`.
- **Cause:** a snapshot was deleted as soon as it lost its label.
- **Fix:** each read of the backup snapshot pins it for 20 s, and an open file renews that.
- **Cost:** readers can retain up to four former snapshots of a volume. The pins survive neither a restart nor a move.
- **Test:** `test_release_visibility.py::test_open_file_keeps_its_backup_snapshot`.
