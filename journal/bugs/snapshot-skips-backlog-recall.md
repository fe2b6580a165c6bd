# A snapshot or a release lacked changes of a write-behind mount

Found by the fault campaign: `leases`, seed 770004. It was in 0.7.0.

**Symptom.** `volume snapshot` succeeded just after its server had come back from a power loss. The snapshot lacked changes that had returned before the command began.
`volume release` could publish such a state in the same way. The changes themselves were not lost.

**Cause.** Both commands first made a read, which recalls the volume's lease. They ignored every failure of that read, so that their own call would report a silent server. But the server could be back by then.
The same happened if it was overloaded for 1.5 s, or if the volume had just moved or failed over.

**Fix.** `volume snapshot` and `volume diff` go on only after that read has succeeded, and follow a move or a failover for it. A release is a job that outlives its command, so the file server now recalls the lease itself, in the transaction that would take the snapshot.

**Test.** `test_a_command_that_meets_a_silent_server_still_waits_for_the_backlog`.
