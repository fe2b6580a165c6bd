# A stalled rename delayed the moves in a healthy volume

- **Found by** the independent test of [the deferred completion of moves](absolute-path-gives-estale.md), which caused it.
- **Symptom:** one mount's rename of a file waited for a paused server. Other machines' moves of directories on a healthy server then took up to 5 s.
- **Cause:** that rename holds the kernel's rename lock, which a relocation needs. The mount waited for the relocation until its lease ended, unless it renamed a directory itself.
- **Fix:** the wait also ends after 1.2 s if a request on a directory other than the old parent is 1 s old, or if the last attempt failed for a reason other than a lock, as in a detached mount.
- **Rejected:** counting the `RENAME` requests of files. The kernel takes the lock before it looks up the two names, so a rename can stall without that request.
- **Cost:** such a move still takes 1.2 s, and other moves in its volume wait for it. For a directory that only has an open file, that was 0.05 s before such directories were relocated.
- **Test:** `test_move_does_not_wait_for_a_stalled_rename_in_another_volume`.
