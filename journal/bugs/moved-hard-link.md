# Moving a file with two names gave it the ACL of the other name's directory

Found by the independent test of access control.

**Symptom.** A file that moved between two closed directories became writable through its link in a shared one. One that moved out of a
shared directory stayed open.

**Cause.** The parent changed only for files with one name, so the move counted as the removal of the governing name.

**Fix.** When a name in the governing directory moves, its new directory governs. A link that the owner makes in another directory still
shares the file for reading, as documented.

**Cost.** None.

**Test.** `test_access_defaults.py::test_file_with_several_names_follows_its_moved_original_name`.
