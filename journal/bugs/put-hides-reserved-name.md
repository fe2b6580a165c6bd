# `file put` created `@sys` or `OldFiles`

Found by the independent test of the clients.

**Symptom.** An upload through `bin -> @sys/bin` stored a directory `@sys`, which hid the platform's directory on every client.

**Cause.** Only the mount knew these names, so commands took them for missing parents.

**Fix.** Commands refuse a path that would create one. The first fix missed `mountpoint create`, as its independent test noticed.

**Cost.** None.

**Test.** `test_file_command_targets.py::test_commands_refuse_to_replace_or_hide_a_directory`.
