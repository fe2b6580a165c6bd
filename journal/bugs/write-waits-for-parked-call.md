# A write could wait at the client for a parked call

Found by reading the client for waits that the server's search for cycles cannot see. It was never released.

**Symptom.** Two mounts that recall each other's leases would wait forever. It was not seen in a run.

**Cause.** A write that overlapped the file's last unlock waited for whatever `SetLock` was in flight, which could be the next, parked acquisition.
And after an abandoned mutation, all later ones waited for every earlier request ID, including that of a parked call.

**Fix.** The write waits only for an unlock. A parked call that precedes an abandoned one gets a new request ID at its next busy reply.

**Cost.** None.

**Test.** `WriteThatOverlapsTheLastUnlockDoesNotWaitForTheNextLock` and `ParkedMutationDoesNotDelayThoseAfterAnAbandonedOne` in `calls_test.cc`.
