# A hard link changed a submission after the deadline

**Found by** the independent test of sharing.

**Cause.** A file follows the ACL of the directory with its original name, which a student could keep in the next drop box.

| Option | Verdict |
|---|---|
| A write needs `w` in every directory that has a name | Anyone who can link another's file into a private directory would freeze it |
| Refuse only links into a drop box | A rename can move the original name out, or a directory with a link in |
| Copy at the closing | The closing is one ACL change, on any ancestor |
| **No link, directory or file with several names crosses a drop box's edge** | Chosen. The error is `EXDEV`, so `mv` copies |

The edge is the top of the tree in which the caller has `i` without `r`. Inside it, links and renames work as before, which `git` and `cp -al` need. Links from before this fix stay as they are.

**Test.** `test_sharing.py::test_no_file_has_names_inside_and_outside_a_drop_box`.
