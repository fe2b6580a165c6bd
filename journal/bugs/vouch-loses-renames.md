# A vouch kept only some renames

Found by the independent test of the fixes of servers and tools.

**Symptom.** After a vouch that lost an exchange of names, both volumes had their earlier names.

**Cause.** [A returned entry](vouch-leaves-obsolete-entries.md) kept its earlier name if an obsolete entry had the new one, and nothing remembered the new one.

**Fix.** The entry stores it as `pending_name`, and gets it when the obsolete entry is replaced. An entry with a pending name yields its interim one, which resolves cycles.

**Rejected.** Renaming the obsolete entry would give it a new generation, and its server would apply it.

**Cost.** Rule version 2.

**Test.** `test_lost_location_changes.py::test_running_file_servers_return_the_renames_that_a_vouch_lost`.
