# A repeated import gave a volume back to its former owner

Found by the independent test of standbys.

**Symptom.** It also reset the quota, without a notice.

**Cause.** Once a change of settings no longer refused the next dump, the dump's settings replaced it.

**Fix.** The root directory records the imported owner and quota. One that differs from its record stays, and is reported.

**Cost.** Two more extended attributes. A volume that release 0.1.0 imported keeps its settings in its first new import.

**Test.** `test_import_afs_repeats.py::test_next_dump_keeps_an_owner_and_a_quota_that_were_set_since`.
