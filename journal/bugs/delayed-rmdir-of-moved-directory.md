# After a delayed `rmdir`, a surviving directory listed as empty

**Found by:** The independent record of clients' requests.

**Symptom:** A mount's `rmdir spool` waited for the network while another machine renamed `spool` to `archive` and created a new `spool`. The first mount,
which had the old directory open, then listed `archive` as empty. A rename onto `spool` did the same.

**Cause:** The server removes by name, but the kernel marks the inode that it had looked up as deleted. The request does not name that inode.

**Fix:** The node table records which directory the kernel has under each name, and the call requires that inode. After a conflict the mount answers
`ESTALE`, and the kernel looks the name up again. If the old directory no longer exists, the mark is right, and the mount repeats the call without
the condition, because the kernel retries only once.

**Cost:** One map entry for each directory node, and two more calls after a conflict. A caller gets `ESTALE` if the directory under its name is moved
away during both attempts.

**Limit:** From the code, not reproduced: another thread's lookup can replace the record between the caller's lookup and its request.

**Test:** `tests/fault/test_delayed_mutations.py`.
