# A rollback after a reboot was served before it was checked

Found by the independent test of the storage engine.

**Symptom.** Readers got overwritten contents while the location server was slow to answer.

**Cause.** A start after a reboot left position 0 in the runtime directory, which the next start took as proof that the disk was current.

**Fix.** The position that the location database has registered is recorded there too.

**Cost.** None.

**Test.** `test_uncertain_jobs.py::test_rollback_after_a_reboot_is_detected_without_the_database`.
