# A move to the trash emptied a directory that had left the tree

- **Found by** the independent test of the clients.
- **Symptom:** another machine moved a subdirectory out of the tree, or renamed the tree, while the originals were being removed. Its files were removed there.
- **Cause:** a removal named only the file's directory, by inode number.
- **Fix:** the server removes a file only below the tree's top directory, [as for `file rm`](recursive-rm-outside-tree.md). The mount checks that directory's name before each removal.
- **Cost:** one lookup for each entry, usually from the cache.
- **Limit:** one removal that is in flight can follow a rename of the top directory. That file is in the trash.
- **Test:** `test_mount_trash.py::test_directory_that_leaves_the_tree_keeps_its_files`.
