# GNU tar could not extract read-only directories from an export

**Found by:** The independent test of recovery.

**Symptom:** For an ordinary user, `tar -xf` omitted the files of a directory with mode 0555. For
every user, directories got the time of the extraction.

**Cause:** An archive had all directories first, and then the files in inode order. GNU tar applies
a directory's mode and time at the next member outside it.

**Fix:** A directory that its owner cannot write gets a second, writable header. The archive ends
with all directories again, depth-first and with their symlinks. The first header keeps the stored
mode, because bsdtar leaves the mode of an existing directory unless it runs as root.
Cost: one or two more headers for each directory, which `tar -t` lists.

**Test:** `test_directories_keep_their_files_modes_and_times` in
`tests/integration/test_backup_archives.py`, with GNU tar and bsdtar.
