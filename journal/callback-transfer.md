# A move hands its callbacks to the new server

**Problem.** The kernel answers `copy_file_range`, cached `sendfile` and page faults from its own size, so a mount needs a callback on each open file at all times. A move withdrew the
callbacks before its last rounds. From then until the mount's next check at the new server, up to 250 ms after the handoff, both servers acknowledged appends that the mount did not hear of:
[211 of 1,417 copies](independent-test-of-the-mount.md) returned 0. A planned restart and the lapse of a standby's lease had the same gap, by reading.

**Cause.** A confirmation meant "I have dropped my cache", but a mount cannot drop the kernel's size. It can only replace its callback.

| Option | Verdict |
|---|---|
| The new server holds acknowledgements for a whole lease, as after a failover | Every move of a home in use would stop its writers for 5 s |
| The source sends the list of leases, and clients check in at the target | A mount without open files has no reason to call the target, and the list can have thousands of sessions |
| Break the callbacks only after the target has published its copy | A source that pauses in between renews leases that the target's hold does not cover |
| **The source keeps its callbacks until the handoff, and breaks them then. The target serves reads at once, and acknowledges once the source reports the confirmations** | Chosen. A mount confirms only with a new callback, so the existing confirmation is the proof |

The target's hold is the one of a failover, so it survives a crash of either server and ends after one lease. The move no longer has a phase in which reads of open files wait, nor
that phase's timeout of 5 s. A target of 0.5 cannot hold, so the source waits for the confirmations before it lets that one publish.

**The mount** gave up after 1 s and confirmed without a size. It now tries until its lease ends, at which point the server has stopped waiting anyway. So while a volume with an open file is
unavailable, writers of that server's other volumes can wait up to 5 s for this mount, instead of 1 s.

**A planned stop** no longer recalls the callbacks of sessions that have required one. Their lease records pass to the next process, which waits for their check-in as after a crash.

**Measured.** One mount appends and syncs in a loop, and another copies each byte, through six moves on loopback. One run each on a busy machine, with the new mount in all:

| Source, target | Duration of a move | Longest append | Copies that returned 0 |
|---|--:|--:|--:|
| Both new | 0.06 to 0.12 s; the first 0.64 s | 7 to 16 ms; in the first 559 ms | 0 of 4,158 |
| New, 0.5.0 | 5.0 s | 5.0 s | 5 in three moves |
| 0.5.0, either | 4.1 to 4.6 s | 4.0 s | Up to 4,945 in one move |

So the servers should be upgraded before the mounts: a new mount waits in vain for the callback that an old server has withdrawn. The first move's delay was not examined.

**Wrong guess.** The known issue blamed the new server alone. The source acknowledged such appends too, during its rounds after the withdrawal.

## The former size in an outage: built and rejected

Once its lease has ended, nobody waits for a mount, so only a size that is too large makes the kernel ask. [The patch](alternatives/unknown-size.patch) sets the largest size for files that are open read-only, and lets the
probe for remote truncations lower it. A cut-off `sendfile` at the old end then waits instead of returning 0. But the size leaks, and now for files that nobody changes. Six unchanged files, each read by six threads, through five
pauses of the server of 6 s, on Linux 7.3; wrong results of all calls in one run each:

| | True sizes | With the patch | With the patch, after `umount -l` |
|---|--:|--:|--:|
| `FIONREAD` | 0 of 65,493 | 6,835 of 64,473 | 3,578 of 62,611 |
| `sendfile` | 0 of 160,662 | 0 of 124,239 | 7 of 107,327 |
| `fstat`, `lseek` | 0 of 95,413 | 0 of 88,948 | 0 of 79,879 |

`FIONREAD` reads the kernel's size without a request, and a detached mount has no path for the probe. An append would start at that size too, so files with a writer could not be covered. Without a server, any size that the
kernel has is wrong for some call that does not ask. The last true one is wrong only if the file has grown, so it stays, in the [manual](../docs/user/posix.md#calls-that-use-the-kernels-cache).

**Test.** `test_mount_kernel_copies.py`, and the campaign's `lost_callbacks`, which no longer accepts a former size outside a fault.
