# A running mount confused a reinstalled cell with its predecessor

- **Found by** earlier testing, and listed as a known issue.
- **Symptom:** after a reinstallation with the same keys, the mount served the previous cell's data.
- **Cause:** volume IDs, incarnations, inode numbers and versions all repeat, so the new server looked like a restarted one.
- **Fix:** each call names the database of its location entry, and a server of another, unrestored database refuses it. The client then adopts the new
  entry under a higher local incarnation, so everything else happens as after a restore.
- **Rejected, by reasoning:** switching the whole client at the first lookup with another ID. The empty database before `restore-cell` looks the same, and
  surviving volumes must stay usable then.
- **Cost:** 9 bytes in each call. A file server that has not reached the database since its start cannot check. The previous cell's last lease runs out first.
- **Test:** `test_cell_identity.py`.
