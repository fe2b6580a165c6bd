# Design journal

Each entry records one decision: the problem, the options with their measurements, and the wrong guesses. Entries describe the code and the
manual of their time; [the manual](../README.md#manual) describes the present. Each alternative is a patch that names its base commit.

## Scheduling and overload

- [Credits from one pool](scheduler.md)
- [Light calls beside heavy users, with thousands of connections](light-calls.md)
- [What each mechanism of the scheduler gains](scheduler-mechanisms.md)
- [The largest single calls](large-calls.md)
- [Collapses among equal users, and delay that is no queue](equal-users.md)
  - Alternatives: [grant-bursts](alternatives/grant-bursts.patch)
- [One scheduler for each disk](disk-scheduler.md)
  - Alternatives: [disk-ablation](alternatives/disk-ablation.patch), [disk-overtaken-requests](alternatives/disk-overtaken-requests.patch), [disk-saturation](alternatives/disk-saturation.patch)
- [Overload: fairness at the socket](overload.md). **Superseded** by [scheduler](scheduler.md)
  - Alternatives: [overload-ablation](alternatives/overload-ablation.patch)
- [Overload: backlogs that the scheduler did not see](overload-backlogs.md). **Superseded** by [scheduler](scheduler.md)
- [Overload: resets, and where a busy reply's time went](overload-resets.md). **Superseded** by [scheduler](scheduler.md)
  - Alternatives: [overload-slices](alternatives/overload-slices.patch), [overload-switches](alternatives/overload-switches.patch)
- [The last causes of late busy replies](overload-late-refusals.md). **Superseded** by [scheduler](scheduler.md)
  - Alternatives: [overload-batching](alternatives/overload-batching.patch)
- [An overloading user who caches other users' files](overload-shared-files.md)
- [Sharing a server's link](link-congestion.md). **Superseded** by [scheduler](scheduler.md)
  - Alternatives: [link-pause-timers](alternatives/link-pause-timers.patch)
- [Holding calls back in the client](client-backpressure.md). **Superseded** by [scheduler](scheduler.md)
- [Pacing maintenance](maintenance-pacing.md). **Superseded** by [disk-scheduler](disk-scheduler.md)
- [Near capacity: handshakes, background work and syncs](saturation.md). **Partly superseded** by [disk-scheduler](disk-scheduler.md)
  - Alternatives: [saturation-variants](alternatives/saturation-variants.patch)
- [What a light call waits for in a busy server](loop-stalls.md)
  - Alternatives: [preemption-timer](alternatives/preemption-timer.patch), [loop-stall-variants](alternatives/loop-stall-variants.patch)
- [Dividing the CPUs only while a heavy user competes with others](cpu-division.md)
  - Alternatives: [cpu-division-variants](alternatives/cpu-division-variants.patch)
- [Where the slowest light calls wait in 0.7.0](overload-tails.md)
  - Alternatives: [extra-loop-savings](alternatives/extra-loop-savings.patch), [fair-queue-variants](alternatives/fair-queue-variants.patch), [batched-release-notifications](alternatives/batched-release-notifications.patch), [single-repeated-search](alternatives/single-repeated-search.patch)
- [Light commits beside heavy writers and standbys](commit-path.md)
  - Alternatives: [unspaced-syncs](alternatives/unspaced-syncs.patch)
- [Storms of connections, and the full link of the main job](connection-storms.md)
  - Alternatives: [light-flow-order](alternatives/light-flow-order.patch), [link-parameters](alternatives/link-parameters.patch)
- [Slow links, long links and slow copies](slow-links.md)
- [A lone transfer](lone-transfers.md)

## Server speed

- [The baseline](baseline.md)
- [Goodput on four cores](roofline.md)
  - Alternatives: [roofline-variants](alternatives/roofline-variants.patch)
- [Coroutines, errors and method declarations](programming-model.md)
- [The RPC transport](rpc-transport.md)
  - Alternatives: [rpc-transport-candidates](alternatives/rpc-transport-candidates.patch)
- [Cached reads and access checks on one hot volume](read-path.md)
- [The tail: page faults, priorities and unequal loops](tail-latency.md)
  - Alternatives: [handshake-batches](alternatives/handshake-batches.patch), [tail-latency-variants](alternatives/tail-latency-variants.patch)
- [Cache misses, and a measurement that resolves 1%](cache-misses.md)
  - Alternatives: [interleaved-variants](alternatives/interleaved-variants.patch)
- [What a returning client costs](handshake-cost.md)
- [The server's own TLS handshake, built and withdrawn, and the capacity beside 5ce6782](server-handshake.md)
  - Alternatives: [own-tls-handshake](alternatives/own-tls-handshake.patch)
- [The cost of a call after the correctness work](call-cost.md)
  - Alternatives: [openssl-records](alternatives/openssl-records.patch)
- [Where a call's microseconds go](call-budget.md)
- [The handshakes' share near capacity, and the last comparison with 0.6.0](handshake-share.md)
  - Alternatives: [fixed-handshake-share](alternatives/fixed-handshake-share.patch)

## Read-only copies and large cells

- [Choosing a read-only copy](replica-choice.md). **Extended** by [replica-load](replica-load.md)
- [Choosing a copy under load](replica-load.md)
  - Alternatives: [replica-choice](alternatives/replica-choice.patch), [replica-choic](alternatives/replica-choice.toml)
- [Temporary read-only copies](temporary-replicas.md)
- [The whole cell on separate machines](scale-out.md)
  - Alternatives: [adaptive-retry-delay](alternatives/adaptive-retry-delay.patch)
- [The morning peak, isolation and faults on separate machines](separate-machines.md). **Extended** by [morning-peak](morning-peak.md)
- [Earlier runs of a small cell, and of power cuts between machines](earlier-scaling-runs.md)
- [What 0.8.0 left out, and where to continue](state-of-0.8.0.md)
- [The morning peak's remaining causes](morning-peak.md)
- [Restarts under load](restarts.md). **Extended** by [check-in](check-in.md)
  - Alternatives: [enforced-handshake-share](alternatives/enforced-handshake-share.patch), [restart-handshake-share](alternatives/restart-handshake-share.patch)
- [Recovery after a partition](partition-recovery.md)
- [Where the time goes in the main job at full size](where-the-time-goes.md)

## Coherence and the client

- [Callbacks, leases and locks](coherence-protocol.md)
- [The client's cache](client-cache.md)
- [Coherent volume names](volume-names.md)
- [Open files without callbacks](open-files.md)
- [Holds across restarts, moves and failovers](holds.md). **Partly superseded** by [open-files](open-files.md)
- [Outages pause programs](outages.md)
- [Calls and bytes that no operation needs](prefetch-budget.md). **Extended** by [morning-peak](morning-peak.md)
- [Copying files without a mount](file-transfer.md)
- [Ending the hold after a crash early](check-in.md)
  - Alternatives: [openssl-records](alternatives/openssl-records.patch)
- [A move hands its callbacks to the new server](callback-transfer.md)
  - Alternatives: [unknown-size](alternatives/unknown-size.patch)

## The mount

- [Direct I/O in read-write volumes](direct-io.md)
- [The exclusive lease](exclusive-lease.md)
- [Locks that a mount grants itself](delegated-locks.md)
- [Scattered writes, and the calls of everyday programs](write-extents.md)
- [Write-behind](write-behind.md)
- [What cached reads cost with direct I/O](cached-direct-reads.md)
- [Cold scans and cold starts of programs](cold-reads.md)
  - Alternatives: [huge-heap-pages](alternatives/huge-heap-pages.patch)
- [Which known issues are the kernel's](limits-of-linux.md)
- [The time of a queued write](write-times.md)
- [Inode numbers below 2^53](inode-numbers.md)
- [What `fallocate` reserves](reserved-quota.md)
- [The mode of a mount point that has not been entered](provisional-modes.md)
- [The disk cache after a logout](cache-after-logout.md)
- [One state machine for the kernel's pages and size](kernel-file-state.md). **Superseded** by [direct-io](direct-io.md)
- [Coherence through the kernel's caches](mount-coherence.md). **Partly superseded** by [kernel-file-state](kernel-file-state.md)
- [The mount's speed](mount-speed.md)
- [Large files and large directories through a mount](mount-data-path.md)
  - Alternatives: [mount-read-variants](alternatives/mount-read-variants.patch)
- [One stream: copies and waits](stream-copies.md)
- [Serial changes through a mount](serial-mutations.md)
  - Alternatives: [serial-polling-variants](alternatives/serial-polling-variants.patch)
- [Appends that the kernel does not announce](append-flag.md)
- [The kernel's inode lock, instead of timers and exemptions](inode-lock.md). **Superseded** by [direct-io](direct-io.md)
- [A mount's memory after a walk over millions of files](mount-memory.md)
- [SQLite in WAL mode when a mount loses its locks](sqlite-recovery.md)
- [Paging through large directories](paged-directories.md)

## Storage

- [One log for commits and small data, with RocksDB only behind checkpoints](storage-log.md)
  - Alternatives: [deferred-catalog-keys](alternatives/deferred-catalog-keys.patch), [direct-blob-reads](alternatives/direct-blob-reads.patch)
- [Volumes as versioned nodes](volume-nodes.md)
- [Accounting for space](space-accounting.md)
- [Damage to the log and the tables](table-damage.md)
- [Background work that stalls nobody](background-stalls.md)
- [Patches in the log](log-patches.md)
- [The cost of a mutation](mutation-cost.md)
  - Alternatives: [larger-write-windows](alternatives/larger-write-windows.patch)
- [The large server](large-server.md)
- [Moves between the disks of one server, and what a faulty disk costs the others](moves-between-disks.md)
- [What a move and a fill cost](transfer-cost.md)
  - Alternatives: [parallel-data-prefetch](alternatives/parallel-data-prefetch.patch), [uncached-received-nodes](alternatives/uncached-received-nodes.patch)

## The location database, jobs and standbys

- [The location server and its client](location-server.md)
- [How a location member rejoins with an old or empty disk](location-disk-recovery.md)
- [Jobs as a function of durable state](volume-jobs.md)
- [What a claim blocks](claims.md)
- [Copies that no entry accounts for](unaccounted-copies.md)
- [A synchronous standby](standby.md). **Extended** by [the standby between machines, and through jobs](standby-at-peak.md)
  - Alternatives: [failover-by-volume](alternatives/failover-by-volume.patch), [ship-after-sync](alternatives/ship-after-sync.patch)
- [No standby is overwritten without a comparison](standby-comparison.md)
- [Health decides on takeovers and rebuilds](standby-health.md)
- [Evidence of rollbacks](rollback-evidence.md)
- [The oldest supported release](oldest-supported-release.md)
- [One controller for each volume](volume-controller.md)
  - Alternatives: [paced-handovers](alternatives/paced-handovers.patch)
- [One planner on the sync site](planner.md)
  - Alternatives: [planner-reads-entries](alternatives/planner-reads-entries.patch), [return-after-failover](alternatives/return-after-failover.patch)
- [Losing servers and a machine room under load](room-failure.md)
- [The main job and a zone's power cut, between machines](zones-and-tunnels.md)
- [The pauses of planned changes, and rebuilds beside slow servers](pauses-and-rebuilds.md)
- [A reboot during a handover](reboot-during-handover.md)
  - Alternatives: [final-position](alternatives/final-position.patch)
- [The collapse of equal writers with standbys](equal-writers-with-standbys.md)
  - Alternatives: [heavy-thread-priority](alternatives/heavy-thread-priority.patch), [credit-for-large-runs](alternatives/credit-for-large-runs.patch)

## Backup and recovery

- [Backups are judged by volume](backup-coverage.md)
- [What the backup role can destroy](backup-role.md)
- [Restores and releases](restores-and-releases.md)
- [Restores and later revocations](kept-revocations.md)
- [The independent test of recovery](independent-test-of-recovery.md)
- [Hourly snapshots, and restores by users](hourly-snapshots.md)
- [The backup repository](backup-repository.md)
- [The off-site copy](offsite-copy.md)
- [Full and locked repositories](full-and-locked-repositories.md)
- [Recovery commands check their precondition where they commit](conditional-recovery.md)
- [Missing and retired disks](missing-and-retired-disks.md)

## Access and administration

- [Groups and revocation without a call to the database](identity.md)
- [SMB as oneself: a mount for each user of a gateway](gateway.md)
- [Tokens for gateways and batch jobs](delegated-tokens.md)
- [What a stolen file server's token can read](server-token.md)
- [What `chmod` protects, and from whom](private-modes.md)
- [The login hook runs from a PAM module](login-module.md)
- [Homes in the cell](homes.md)
- [Sharing one directory and nothing else](traverse-right.md)
- [A share is one entry that applies to a tree](shares.md)
- [What a share hides of the rest of its volume](what-a-share-hides.md)
- [What an owner can do in a volume](owner-control.md)
- [Input that could be misread](ambiguous-input.md)
- [Following an LDAP directory](user-sync.md)
- [The file audit](file-audit.md)
- [Importing OpenAFS dumps](openafs-import.md)
- [From an inventory to a running cell](packaging.md)
- [Where metrics and status come from](monitoring.md)

## Testing and measuring

- [Checking the promises under combined faults](fault-campaign.md)
- [Promises that the manual has added, and what checks them](added-promises.md)
- [Stricter checks and new faults](fault-campaign-second-pass.md)
- [The stale read during a move, and its kind](fault-stale-read.md)
- [Fault tests that were relaxed after they failed](fault-test-changes.md)
- [Why the fault campaign missed the mount's data loss](mount-actors.md)
- [The independent test of the redesigned mount](independent-test-of-the-mount.md)
- [Testing the mount under other kernels](other-kernels.md)
- [Finding intermittent test failures](intermittent-tests.md)
- [Jobs that outlast the location database](lost-database.md)
- [The duration of CI](ci-duration.md)
- [An expected failure accepts only its final check](expected-failures.md)
- [The compiler cache, and no precompiled headers](compiler-cache.md)
- [A review of the design, the caveats and the administrator's tasks](design-review.md)
- [Names, and procedures that can be followed](names-and-procedures.md)
- [What we assume of libraries and the kernel](library-assumptions.md)
- [Unbounded requests and platform assumptions in the servers](server-limits-and-platforms.md)
- [Offering the load](load-generator.md)
- [Checking every result of a load run](load-checker.md)
- [Testbeds, and the starting point of the new scheduler](testbeds.md)
- [The independent test of protection](independent-test-of-protection.md)
  - Alternatives: [protection-scenarios](alternatives/protection-scenarios.patch)
- [The independent test of storage](independent-test-of-storage.md)
- [The independent test of the operator features](independent-test-of-operator-features.md)
- [The independent test of the commit path and of migrating connections](independent-test-of-commit-path.md)
- [The independent test of the promises](independent-test-of-promises.md)
  - Alternatives: [random-migrations](alternatives/random-migrations.patch)
- [The independent test of write-behind](independent-test-of-write-behind.md)
- [The independent test of delegated locks, extents and prefetch](independent-test-of-locks-and-prefetch.md)
- [The independent test of shares, restores, job tokens and the gateway](independent-test-of-user-features.md)
- [The independent test of the manual](independent-test-of-the-manual.md)
- [The independent test of the access fixes](independent-test-of-access-fixes.md)
- [The independent review of 0.8.0](independent-review-of-0.8.0.md)

## Bugs

[bugs/](bugs) has one entry for each fixed bug, and [Cost of fixes](cost-of-fixes.md) their measured cost.
