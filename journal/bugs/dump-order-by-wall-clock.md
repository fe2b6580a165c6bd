# One wrong clock ended the daily history

**Found by:** The independent test of backup and restore.

**Symptom:** After one backup with a clock a year ahead, retention deleted each previous night. Two
overlapping backups with different clocks restored the older state.

**Cause:** One field was both the order and the date of a dump, and was forced to rise.

**Fix:** A run takes a number above all stored ones, and overlapping runs are ordered by snapshot.
The time is stored as it is. Ordering by snapshot alone was rejected, because it orders neither
names nor exports. Dumps of 0.1.0 have number 0 and keep their order. Cost: a new field in pack
indexes.

**Test:** `tests/fault/test_backup_history.py::test_one_wrong_date_costs_no_later_backup`. Also
`HistoryTest.ClockSetBackDoesNotReorderDumps`.
