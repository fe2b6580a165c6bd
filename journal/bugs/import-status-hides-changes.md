# `user import` exited with 1 after changes

Found by the independent test of administration.

**Symptom.** With no new user and only failed rows, the status was 1, although members were removed and a volume was created.

**Cause.** Only created users counted as changes.

**Fix.** Groups, memberships, volumes and a new directory of homes count too.

**Cost.** Adding an existing member counts as a change, because the database does not tell it apart.

**Test.** `test_command_reports.py::test_import_that_changes_only_groups_is_partly_done`.
