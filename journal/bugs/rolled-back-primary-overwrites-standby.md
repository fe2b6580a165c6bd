# A rolled-back primary overwrote its standby

Found by the independent test of the standby, in 5ce6782.

**Effect.** A primary came back with an older disk and runtime directory, as a restored virtual machine does, before its standby had taken over.
No location member knew its last position. It evicted the standby and filled it again. An acknowledged write was gone from both copies, and `status` was healthy.

**Cause.** The position file in the runtime directory counted as proof that the disk was current, so the eviction needed no comparison.

**The same kind.** Reading the code and the extended simulation found five more ways:

- The standby was paired, but "in sync" was not committed yet. The restarted primary evicted it without any check.
- An operator had replaced or removed the standby. The primary unpaired, and the former standby was deleted later.
- The image was from before the pairing. The standby had caught up with writes whose position no member knew.
- The image was from before the pairing, and the primary served it while it could not reach the database, beside its promoted standby.
- Erasing a deleted file raises the version. A rolled-back primary that continued an erasure could overtake its standby and win the comparison.

**Fix.** [Comparisons](../standby-comparison.md). Tests: `test_rolled_back_primary.py`, three planted defects in `standby_simulation_test.cc`,
and `VersionOfAVolumeWithoutItsMirrorStays`.
