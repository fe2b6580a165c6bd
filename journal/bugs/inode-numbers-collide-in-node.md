# `npm pack` stored the wrong files

- **Found by** the independent test of users' programs.
- **Symptom:** in a tree with hard links, `npm pack` exited with 0, and 20 of 21 files had another file's contents.
- **Cause:** `st_ino` was about 4.6e18, and Node.js rounds it to a double.
- **Fix:** [numbers below 2^53](../inode-numbers.md).
- **Tests:** `test_mount_name_space.py::test_inode_numbers_are_distinct_as_doubles_and_equal_on_all_mounts`, `node_table_test.cc`.
