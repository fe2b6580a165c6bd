# The test of a busy move failed by chance

Found by repeating `test_move_of_a_busy_volume_keeps_no_earlier_rounds` on busy CPUs. Both causes were in the test.

**Hang.** If the handoff preceded the next stall of the target's disk, the rewrite waited for that disk, and the test for the rewrite. The stall now ends after at most 10 s.

**60 MiB instead of 40.** The stalls can abort an attempt. The source then starts a grace period, in which it keeps the replaced files, so a snapshot holds two versions.
A trace showed one snapshot of 40 MiB at the target. Sampling now ends at an aborted attempt; the limit and the rewrites are unchanged.

**Failed attempt.** Collecting garbage after every failed round changed nothing.
