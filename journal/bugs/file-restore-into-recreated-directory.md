# `file restore` opened old private files in a recreated directory

Found by the independent test of the users' features.

**Symptom.** A user removed a private directory in a share, created an open one with its name, and restored the share. The colleague could read the old files.
Reading for the same kind found it for a directory that was unshared, a drop box, one that was moved out, and a new share under an old directory's name.
A restore by an administrator, or by a member of a project who did not own the files, kept nothing private at all.

**Cause.** The server selected what stays private by the inode's former ancestors, and did not know where the copy went. It answered only the owners of the inode or volume.

**Fix.** The request names the target directory, and whether the restore merges into it. The server compares it with the ACLs that the inode's last directory had at its removal,
and answers anybody who has rights on the inode. It cannot examine a target in another volume, so there the client keeps a private directory's entries private.

**Rejected.** Treating every removed directory with an ACL of its own as closed: a share that is removed, recreated and shared again would come back with every file 0600.

**Test.** `test_restore_into_a_recreated_directory_reopens_nothing` and the three that follow it.

**Follow-up.** In another volume, the first fix covered only a private mode. The independent test found that the files of an unshared directory or a drop box were still opened.
See `test_merge_into_another_volume_keeps_a_closed_directory_closed`.
