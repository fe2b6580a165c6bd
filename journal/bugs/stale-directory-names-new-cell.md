# A file command in a directory of a previous cell changed the new one

Found by the independent test of the clients.

**Symptom.** After a reinstallation with the same keys, `cellfs file rm` in an old working directory deleted files of another volume, with status 0.

**Cause.** The mount gave the command the old directory's volume ID and inode number together with the ID of the current database.

**Fix.** It gives the database ID of that volume's location, and `ESTALE` for a directory from before that location's cell.

**Cost.** None.

**Test.** `test_cell_identity.py::test_cell_root_follows_a_reinstallation_and_open_files_do_not`.
