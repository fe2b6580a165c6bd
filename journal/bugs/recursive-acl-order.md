# A recursive ACL change locked out its own caller

Found by the independent test of access control and administration.

**Symptom.** Removing one's own entry recursively changed only the top directory.

**Cause.** The command began at the top, and then lacked the right to look up the rest.

**Fix.** It begins with the deepest level.

**Cost.** None.

**Test.** `test_command_reports.py::test_recursive_acl_change_can_remove_its_caller`.
