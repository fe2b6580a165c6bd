# Caches and commands confused two cells

- **Found by** the independent tests of the clients and of access control.
- **Symptom:** after a reinstallation with the same keys, a mount returned the previous cell's data. After a change of `ca.pem`, it forgot its highest release.
  `file rm` with a path in a test cell's mount deleted production's file.
- **Cause:** the disk cache identified a cell by its `ca.pem`, and a mount's addresses did not identify it at all. Volume IDs and incarnations repeat between cells.
- **Fix:** both use the random ID of the location database. The first cell that an older cache meets inherits its contents.
- **Cost:** a path inside a mount needs a mount of this version.
- **Test:** `test_cell_identity.py`.
