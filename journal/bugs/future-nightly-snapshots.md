# Nightly snapshots with future dates displaced recent ones

Suspected by the independent test of the operator's tools, from reading the code.

**Symptom.** After a backup host's clock had been ahead, each such night took one of the retained snapshots until its date.
With 14 of them, every new nightly snapshot was deleted as it was made.

**Cause.** Retention kept the greatest labels.

**Fix.** It keeps the labels of the newest snapshots. Among the labels of one snapshot, the current run's is kept first, then the greatest.

**Test.** `test_nightly_snapshots_of_a_wrong_clock_displace_no_later_one` in `test_backup_history.py`.
