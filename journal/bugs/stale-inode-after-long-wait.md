# A read of a release gave `ESTALE` for an existing file

**Symptom.** In one round of `zone_outages` (seed 790017), a read that had waited through an outage of its copies failed with `ESTALE`, while a release was due each second.
[The independent test of the promises](../independent-test-of-promises.md) found it, and four repeats of that seed did not show it again.

**Cause.** A server answers `kStale` both for a dropped release and for an absent inode. The client took the second meaning if that server had reported the release earlier in the same operation.
But the operation can wait for any time after that report, and the server can drop the release meanwhile. A unit test that scripts this order fails on the former code.
That it was also the order of that round is an inference, since the round kept no trace of the calls.

**Fix.** The client asks again after the answer. The inode is stale only if the same server reports the same release both times. A read of an inode that is really absent costs one more call.
A bound on the report's age would have needed a timer. A distinct error code would be simpler, but older servers do not send it.

**Test.** `SwitchesReleaseThatItsServerHasDroppedSinceItsReport` in `coherence_test.cc`. `InodeIsStaleOnlyBetweenTwoReportsOfTheRelease` replaces the test that expected one report.
