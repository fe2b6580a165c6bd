# `group show` named a deleted owner like a new user

Found by the independent test of administration.

**Symptom.** After `ada` was deleted and created again, her old group showed `owner: ada`.

**Cause.** The command printed the record's name.

**Fix.** It prints `NAME#ID`, as the other commands do.

**Cost.** None.

**Test.** `test_command_reports.py::test_deleted_owner_of_a_group_is_marked`.
