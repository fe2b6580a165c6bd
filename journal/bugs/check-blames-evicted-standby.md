# `check run` reported a failure of a standby that it had evicted

**Found by** the independent record of requests.

**Symptom.** With a stalled disk on the standby, the command exited with 3: "volume 2 has no snapshot 2".

**Cause.** The check's snapshot committed because of the eviction, and the standby's refusal arrived before the next poll of the term.

**Fix.** A failed check of a standby counts only if the term is unchanged.

**Test.** `test_standby_disk_failure.py::test_check_reports_no_failure_of_a_standby_that_it_evicts`.
