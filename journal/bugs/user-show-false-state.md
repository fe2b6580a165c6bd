# `user show` reported false state

Found by the independent test of access control and administration.

**Symptom.** An ordinary user saw a disabled account as enabled and without groups.

**Cause.** The command printed the defaults of the fields that the server had withheld.

**Fix.** It omits them.

**Cost.** None.

**Test.** `test_command_reports.py::test_user_show_omits_what_the_caller_may_not_inspect`.
