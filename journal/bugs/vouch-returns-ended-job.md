# A former server ran an ended job again after a vouch

Found by the independent test of [the stored entries](vouch-after-restart.md), which caused it.

**Symptom.** A server that had crashed during a job returned its entry first. The volume, which had moved since, was offline or was created again.

**Cause.** The returned entry has a new generation, so the former server accepted it. The job's completion then made the database refuse the later entry.

**Fix.** A server ignores a returned entry from before the volume left it. The first version compared with the latest drop, but another returned entry can cause
another drop. The stored drop from before the vouch now stays. A server also discards no copy while its reports are pending, because an obsolete drop can precede the return of its own entry.

**Cost.** None.

**Test.** `test_lost_location_changes.py::test_returned_entry_with_an_ended_job_does_not_displace_a_later_move`.
