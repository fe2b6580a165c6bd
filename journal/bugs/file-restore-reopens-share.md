# `file restore` returned withdrawn files into a share

Found by the independent test of the users' features, before their release.

**Symptom.** A user moved a file out of a shared directory, and later restored that directory to get another file back. The colleague could read the file again.
The same held for a subdirectory that was unshared and then deleted, and for a deleted drop box below a share.

**Cause.** The restore asked the access history only for modes. A share is no entry of the restored directory, so intersecting ACLs did not limit it, and the
intersection dropped the entry with `i` and no `r` that had kept shares out of the drop box.

**Fix.** `SelectPrivateInodes` also selects an inode that was last in a more restricted directory, a directory that had gained a denial, and any whose history has overflowed.
It does so only if the former directory admits someone else, or every file that passed through a 0700 trash directory would lose its mode. A restored drop box gets a barrier.

**Test.** `test_restore_does_not_reopen_what_has_left_a_share` and `test_restored_drop_box_stays_closed_to_a_share`.
