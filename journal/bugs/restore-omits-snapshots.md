# A restore in place dropped the snapshots when space was short

Found by a review of the project's own records.

**Symptom.** With less than twice the volume's size free, the restore succeeded without any snapshot, even a tiny one. Only the removed volume kept them, for 7 days.

**Cause.** An estimate from the current size decided, and a lack of space or a timeout was handled like damage.

**Fix.** The measured size of each difference decides. If the snapshots do not fit, or their transfer fails for a transient reason, the restore fails and changes nothing.

**Cost.** On such a disk, the operator must free space, delete snapshots, use another name or pass `--discard-current`.

**Test.** `test_full_disks.py`: `test_restore_keeps_small_snapshots_of_a_large_volume`, and `test_restore_is_refused_if_the_snapshots_would_take_its_space`, which replaces
the test of [restore-fills-disk.md](restore-fills-disk.md). For the transient failure,
`test_standby_and_damage.py::test_recovery_fails_if_the_standby_stops_before_it_has_sent_its_snapshots`.
