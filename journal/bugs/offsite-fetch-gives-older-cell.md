# An off-site fetch gives an older cell without saying so

Found by the independent test of the operator features, before the feature's release.

**Symptom.** `offsite fetch` exited with 0, and the repository lacked the last backup.

**Cause.** There were two. Copies were ordered by the time in their names, so one from a clock that was ahead stayed the newest. And a copy skipped an unreadable dump, so its predecessor passed for the newest.

**Fix.** Each attempt takes the next number after those on the remote. The manifest names each newest dump that was lost, and the fetch reports it.

**Rejected.** A counter on the backup host, which a restored host lacks. Failing the copy: one lost dump would keep all other volumes from leaving the site.

**Cost.** One listing of the host's directory for each copy.

**Tests.** `test_offsite.py::test_copy_with_a_wrong_clock_does_not_stay_the_newest` and `test_fetch_reports_a_dump_that_was_lost_before_it_was_sent`.
