# promote copied damage beside an intact copy

- **Found by:** the independent tests of storage, backups and the location service.
- **Symptom:** `volume promote` exited with 0 and a file gave `EIO` for good, although another
  read-only copy was intact.
- **Cause:** It streamed the first copy, and did not look at the records.
- **Fix:** It scans the copies of the newest release, takes the least damaged one, and fills its
  gaps from the others. What none can read gives exit status 3.
- **Cost:** With several copies, the release is read at least twice.
- **Test:** `test_promote_takes_each_range_from_a_copy_that_can_read_it` in
  `tests/fault/test_damaged_data.py`.
