# One controller for each volume

Until 0.5.0, a volume's role on a server was implicit in 59 fields. Two loops drove it, each with a planner, a retry loop and a sweep, and they waited for each other by polling.
The simulation ran the pure rules, but not the code that ordered them, where most bugs of [standby health](standby-health.md) had been.

## The design

`VolumeController::step(event, observation)` returns actions and a wake-up time. [The internals](../docs/internals/jobs.md#the-controller) list the roles.

| Option | Verdict |
|---|---|
| Events alone: the controller mirrors the disk's state from the ends of its actions | Rejected by reading. Restores, checks, moves and failing disks change the copies too, so each would need an event, and a missed one would be a wrong decision |
| An observation alone, as before | It has no place for what only this process knows: who paired the copy, a comparison, an announcement. Those were the 21 fields |
| **Both.** Roles own what a restart loses, and every event carries the durable facts | Chosen. A missed notification only delays |
| One action at a time | Rejected: an eviction would wait behind a transfer. There are five lanes |
| Jobs as further roles | Rejected: a release or a move runs in three roles. `jobs/plan.h` still selects their steps, and the controller decides when they run |

Five polling waits became notifications. One periodic pass remains, of 800 volumes a second instead of 3,700 plans a second, for what has no event, such as the end of a client's hold on a release.
The design review expected 500 lines less. The code grew instead, because the planned stop, the next standby, the probes and two queues are new, and roles and events are now declared.

## The simulations

The simulation of one volume now executes the controller's actions, and ends them in random order. A fill can succeed after its cancellation, and a job that never ends runs all the time.
It finds its eight planted defects. The planner's simulation had a model of a file server of 50 lines, and now runs the controllers instead.
Neither found a bug in the controller. They do not run the `ControllerHost`, a vouch or an import; the fault tests do.

Faster steps exposed one race. `restore-cell` took a restarted primary with a standby for lost, because it is offline until its adoption, and restored it from the standby.
The adoption of any other volume used to take 100 ms, for which the command waited. It now waits for such a copy itself.

## Handover

| Problem | Decision | Result |
|---|---|---|
| After a move to the standby's server, writes waited 5.5 s if a mount had a file open. Waiting longer for its confirmation had only added to that | The mount confirms once it has a new callback, so it was waiting for the server that waited for it. The new primary now serves reads at once, and the former one announces the end of its callbacks later | The test's write no longer waits for a lease |
| Each handover restarted the hold of a dead client's lock | The former primary passes on how long each holder has been silent, as other moves do | The lock is free after one hold |
| A stopping standby cost its primaries a lease, 1.25 s | They evict it when the database says that it is stopping. If both stop, it stays in sync | No wait for the lease |

My first plan was to withdraw the callbacks while the primary still serves. That makes readers of open files wait for the whole promotion.

An idle server of 5,000 volumes stopped in 0.8 s. Under the load of `bench/standby.py --rows planned_stop`, on 32 CPUs, the longest call took 1.18, 1.20 and 1.20 s in three runs, and none failed.
That it was always 1.2 s pointed to a timer: a client that found the server gone kept a location of up to 2 s of age, until its failover watch asked after 1 s. With a standby, that age is now 400 ms.
The gain is not measured: the only two later runs shared a machine with a load average of over 100, and took 1.4 and 1.9 s.

On 14 CPUs the same stop paused calls for 2.7 to 3.7 s, because 12,000 TLS handshakes with the new servers saturated them.
[Spreading the handovers over 4 s](alternatives/paced-handovers.patch) gave 1.2 s there, in one run. With a third of the clients, it lowered the caching clients' longest wait from 0.56 and 0.92 s to 0.34 and 0.56 s.
It is not merged: with the 5 s for an absent client's lease, a stop would take 9 of the supervisor's 10 s.

## A failover of 30,000 volumes

Between machines, after one of two zones was cut off, reads waited up to 6.0 s. Each of six survivors had 5,000 evictions and 5,000 takeovers.
The database had committed all of them after 4 s, but the activations trickled at 1,000 to 2,500 a second while the manager's thread used 0.15 to 0.4 of a CPU.

I suspected the lock of the route table and the fencing numbers. The cause was one log record for each activation: a record waits for the log process, which took 0.4 to 1 ms on those machines.
The same loop renews the leases. Now ten records of a kind are written each second, and the rest are counted.

The proposals were also sent in the order of volume IDs, evictions first, although a tenth of the volumes had all the calls. They now go by load, two batches at a time.
A standby does not see reads, so the lease renewals carry the primary's costs. That also orders the rebuild after a failover.
With both changes, the longest read after the same cut took 3.45 s, in one run. The target is 3 s.

## Slow hardware

| Measure | Verdict |
|---|---|
| The time of the log's own syncs | Rejected by reading. Under overload all frames are large, so a healthy disk looks slow. Counting only small frames gives no sample on a slow disk under load |
| **The minimum of eight 4 KiB writes beside the store** | Chosen. It bypasses the server's queues. An idle disk that was fast is not probed, so an idle cell writes nothing |
| The round trips of lease renewals | Rejected: a server that has lost its copies has no link, and could never be cleared |
| **The minimum of eight calls to three peers** | Chosen. It sees delay, but neither loss nor a lack of bandwidth |

## Rebuild rate

The limit is the receiving disk's sequential write rate, which `bench/rebuild.py` measures in the same run.
Large files were rebuilt at 342 MB/s, also with all data in memory and no thread busy. The standby's disk was paced from 100 MB/s, as beside a light user.
That user was the primary's own first commit to each finished standby. The snapshots that it takes every 10 minutes would have had the same effect.
Commits without changed contents now take no permit. In memory, on 14 CPUs, one run each:

| Shape | Before | After |
|---|--:|--:|
| 16 volumes of 16 files of 8 MiB | 6.3 s | 2.5 s |
| 100 volumes of 200 files of 64 KiB | 5.0 s | 1.5 s |
| 16 volumes of 8,000 files of 4 KiB | 3.2 s | 1.1 s |

On a quiet machine of 32 CPUs, with both servers on one disk that wrote 1.4 to 2.7 GB/s (once 0.34), in three runs:

| Shape | MB/s | Of the disk's rate | 7 TB between one pair of servers |
|---|--:|--:|--:|
| Files of 8 MiB | 892 to 1,021 | 41 and 46% | 2.2 h |
| Files of 64 KiB | 621 to 767 | 29 to 35% | 3.1 h |
| Files of 4 KiB | 485 to 661 | 20 to 38% | 4.0 h |
| 5,000 volumes of 40 KiB | 50 to 59, or 1,220 to 1,440 volumes a second | 2% | |

**The target of half is missed on this disk.** A pair of servers has one connection for its pulls. Its sending thread needs 0.7 s and its receiving thread 0.5 s for each GB, so a pair cannot exceed about 1.4 GB/s.
The survivors of a failure form many pairs, which was not measured here. An empty volume costs both servers 1.9 ms of CPU time for about a dozen commits and calls. 200 concurrent fills instead of 64 gained nothing.

## Open

- A handover ends the term, so the former primary is out of sync until it has caught up. Between machines, a server was destroyed in that window, and 7 volumes stayed unavailable.
  The remedy is to commit the former primary as in sync, and to withhold acknowledgements until it is attached or evicted. That needs a copy that is paired in two terms, and a new rule of the database.
- Of eight campaign rounds with 433 faults, two of `standby_mixed` (seeds 483,490 and 483,493) left a volume offline with nothing lost. In one, the standby rebooted while its promotion waited for a majority. In the other, the primary's disk failed around the end of a term.
  By the logs and the code, the other copy then had commits that were never acknowledged.
  The rules of 0.5.0 have the same two paths, which the simulation counts as needing an operator. Handing the volume to the copy that is ahead would close both.
  With seed 1, which CI uses, `standby_mixed` can reach both and `standby_lost_disks` the first. They passed 25 and 41 rounds without a failure.
- A standby that is rolled back with its runtime directory is still promoted without a comparison while its primary is down.
