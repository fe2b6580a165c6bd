# `file rm --recursive` removed a file that had never been in the tree

Found by the independent test of the clients.

**Symptom.** A directory was moved out during the removal, and a file that was then saved in it was deleted.

**Cause.** The command lists the whole tree first, and then removed entries by directory inode and name alone.

**Fix.** RemoveFile takes the listed inode and the tree's root as conditions, which the server checks in the transaction. The inode alone
would not protect the unchanged files of a directory that was moved out.

**Cost.** The server walks from each directory to the tree's root. Not measured.

**Test.** `test_recursive_removal.py`.
