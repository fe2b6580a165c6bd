# `file mv FILE DIRECTORY/` replaced the directory's name

Found by the independent test of the clients.

**Symptom.** Three moves to `archive/` succeeded and left one regular file `archive`, if that name was a symlink, a mount point or missing.

**Cause.** Path resolution dropped the trailing slash, also for `put` to a path in a mount.

**Fix.** The slash is kept. `mv` refuses to move a file to a path that ends in a slash or leads to a directory. Moving the file into the
directory, as mv(1) does, was rejected: `put` and `get` also take the name of the result itself.

**Cost.** `mv` makes two more lookups.

**Test.** `test_file_command_targets.py::test_commands_refuse_to_replace_or_hide_a_directory`.
