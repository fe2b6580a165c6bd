# A move to an evicted standby's server deleted both of its copies

**Found by** the independent test of the operator's tools.

**Symptom.** The source's disk was lost between the seal and the decision. The target had deleted the standby's copy, and then discarded the sealed one. `restore-server` returned last night's contents.

**Cause.** The target dropped the standby before the seal, although an aborted handoff discards the sealed copy.

**Fix.** The standby stays until the job has ended. The publication only erases its request results, if the two copies share a partition.

**Failed attempt.** Dropping it just before the publication left the volume unserved while the standby's disk was stuck.

**Cost.** None.

**Test.** `test_standby_during_moves.py::test_evicted_standby_outlasts_an_aborted_handoff_to_its_server`.
