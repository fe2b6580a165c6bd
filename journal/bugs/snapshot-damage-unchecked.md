# Damage that only snapshots held was never found

- **Found by:** the independent tests of storage and backups.
- **Symptom:** `check run` found nothing, `OldFiles` gave `EIO`, every move failed and `accept-loss`
  refused.
- **Cause:** The scrub read only the current contents, and repair only the newest dump and release.
- **Fix:** The scrub reads what each labelled snapshot does not share with the next. Repair tries
  every dump and every snapshot of the other copies. `accept-loss` marks the rest as lost, which a
  move carries along.
- **Cost:** A scrub reads the snapshots' own data too. Damage without a source makes each check read
  all dumps of its volume. Streams have a new field, `is_lost`.
- **Test:** `test_data_that_only_a_snapshot_holds_is_repaired` and
  `test_volume_moves_once_the_loss_in_its_snapshots_is_accepted` in
  `tests/fault/test_damaged_data.py`.
