# File commands changed what they were not given

Found by the independent test of the file commands and the upgrade.

**Symptom.** `file mv` replaced a symlink to a directory that it could not follow, so that a second move destroyed the first file. `get` appended to a
symlinked file that the caller had open. `put` of a tree created `OldFiles`, took an empty target for the working directory, and wrote below a nested
mount. Paths in a mount ignored `--timeout`.

**Cause.** Each earlier fix covered only its own case: an error counted as 'no directory', any symlink to an open file as `/dev/stdout`, and only the
named target was checked. Paths were addressed through their parent, by blocking calls.

**Fix.** `mv` refuses a symlink that it cannot follow. Only a chain through `/proc` names a descriptor. `put` checks each entry. An empty path
is refused, the root of a mount has its own address, and the mount is asked on another thread.

The first version accepted only `/proc/self/fd`, and so replaced the file behind `/proc/PID/fd/N`, as the independent test of the fixes found.

At first, that thread was abandoned at the timeout. The leak checker, which stops all threads at exit, then waited for it, so it is now interrupted.

**Cost.** `mv` no longer replaces a dangling symlink with a file.

**Test.** `test_file_command_symlinks.py` and `test_mounted_path_arguments.py`.
