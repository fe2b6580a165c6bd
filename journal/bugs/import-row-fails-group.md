# One refused row of `user import` failed its whole group

Found by the independent test of access control and administration.

**Symptom.** No member of that group got a home.

**Cause.** The database refuses a batch of members as a whole.

**Fix.** A refused batch is repeated one member at a time.

**Cost.** None.

**Test.** `test_command_reports.py::test_refused_member_fails_only_its_own_row`.
