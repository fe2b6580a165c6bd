# Names, and procedures that can be followed

**Problem.** [The design review](design-review.md) found metaphors among the code's nouns, words
with several meanings, and a manual that was compressed rather than short. Its emergency pages were
paragraphs of exceptions, and no test ran the steps for lost location servers.

## Names

| Before | After |
|---|---|
| `VolumeFacts`, `CopyFacts` | `LocalVolumeStatus`, `LocalCopyStatus`. The review's `CopyStatus` was taken by the controller |
| `Shipment`, `ShippingLane` | `ReplicationStream`, `SendQueue` |
| Three more types called `Lane` | `ActionSlot` in the controller, `WaitQueue` in the credit pool, `Queue` in the client's call queue |
| `CellSurvey`, `volume::Survey` | `CellStatus`, `VolumeScan` |
| `LeaseHorizon`, `ballast` | `MaxLeaseExpiry`, `reserve_file`. The files keep their names |
| `ReturnPrincipals`, `lost_generation`, `Survivors` | `RecoverPrincipals`, `pre_recovery_generation`, `ExistingCopies` |
| `location::Replica` | `StateMachine`, so that a replica is always a read-only copy |
| Three types called `VolumeTable` | `VolumeTable` in the file server, `VolumeEntryTable` in the database, and `VolumeKeyspace` |

Some names stay:

- **`SkipLostNumbers` and `wants_standby`.** They looked internal, because the wire format has only
  numbers. But an audit record stores its method's name, `audit list` finds the request's type by
  that name, and it prints the field names. After a rename, stored records would read "a method of a
  later version".
- **`vouch`** is two commands that operators' notes and the remedies of `status` name. The review
  proposed `force-recovery`, which would not fit `server vouch`.
- **`Account`, `Shard`, mirror and attachment.** We renamed the scheduler's two `Account` types to
  `UserState` and undid it: maintenance has accounts too, so the new name was less exact. The
  glossary separates the meanings of the first three instead.

## Procedures

We rewrote each emergency procedure as numbered steps, and then followed the steps on a local cell.
Three steps that we had derived from the former text were wrong:

| The step | What happened |
|---|---|
| After a rollback, run `volume promote NAME` | Refused. Without NODE, the command chooses a read-only copy's server, which needs the rolled-back disk to be retired, and the error suggests that permanent step. With the volume's own server it works |
| `check run` exits with 3 if it finds damage | It exits with 0 if it has repaired all of it |
| After a partial `zone retire`, follow the steps for a dead server and repeat it | The repeated command fails with "no server is in zone", because those steps have removed the last one |

The rehearsal also showed that `status` called a rolled-back disk's volumes only "offline", and that
it suggested creating `root.cell` after the loss of the database. It now names the cause and the
working command in both cases. We kept the default of `promote`: choosing the volume's own server
would make the command wait for a dead one.

The tests of the manual found only code blocks at the start of a line, which is why earlier pages
had broken their lists around each block. They now also read indented blocks, and select them by
heading instead of by index.

## The README's plot

It shows ratios to the best peer, because the tasks have different units, and includes the three
that cellfs loses. The p99 under overload is not in it: no peer was measured under that load.
