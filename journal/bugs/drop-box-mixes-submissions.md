# Two students' submissions merged

Found by the independent trial as a professor.

**Symptom.** Two students ran `cp -r homework1` into a drop box. Both succeeded, and the collected directory mixed their files.

**Cause.** The first student's directory inherited `li` for the whole class.

**Fix.** `i` alone does not extend to another user's submitted directory, and the recipe gives each student [their own](../traverse-right.md).

**Test.** `test_sharing.py::test_nobody_adds_to_anothers_submission`, `test_manual.py::test_course_with_drop_box`.
