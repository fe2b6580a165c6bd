# The independent test of protection

A model that wrote none of the code read the [volume controller](volume-controller.md), the planner, the shipping of commits and the new rollback rules for unlucky
orders of events. It forced those orders on the real programs, and then recorded clients under random faults. [The promises](added-promises.md#protection-added-in-060) are listed separately.

## Found

| Bug | Found by | Outcome |
|---|---|---|
| After `zone retire` of a zone with the majority, a mount read a lost file's contents under a new file's name. A lost eviction and a lost takeover both caused it | Reading, then forced | [Fixed](bugs/zone-retirement-reuses-cached-versions.md) |
| A file server crashed when it resumed after both copies had been rebuilt elsewhere, if it was the server's first process. 0.5.0 has the same code | `zone_outages`, in 7 of 9 rounds with seed 1 | Fixed; `test_protection.py` forces it |
| A planned stop handed a volume to a standby on a full disk, and writes failed with `ENOSPC`. 0.5.0 waited for the primary | Reading, then forced | Fixed in the planner |
| The standby of a removed volume was never rebuilt. The same test passes on 0.5.0 | Reading, then forced | Fixed in the planner |
| A volume with a running move was not handed over at a planned stop: a write waited 6.2 s | Reading, then forced | Fixed in the planner: 0.15 s |
| After a switch to the next standby, a large volume's catch-up waited behind other volumes' full copies, with one current copy | Reading. The attempt to hold 24 fills failed, because they time out after 5 s | Fixed in the controller |
| A delayed listing of the servers could mark a peer as stopping, and so block every fill to it | Reading; not forced | Fixed in the controller |
| The first server of a returning zone got all of that zone's standbys | Reading; not forced | Fixed in the planner |

Missed: that model read that a handover leaves one current copy until the former primary has caught up, and took it for documented behavior. A run on a cluster
then destroyed a server during the planner's own handovers to it, and seven volumes needed `volume promote`. Volumes now return only after a planned stop. The window remains a known issue.

The crash needed an outage of over 8 s of a server that had never restarted. The first rounds, with other seeds, did not hit it.

A mount that was idle during a planned stop waited 1.05 and 1.14 s at its next call, if the stopped machine dropped packets. The target is 1 s. After the client's lookup interval was shortened, it waited 1.04 and 1.13 s, so that is not the cause.

## Tried without a finding

- Truncations of files with 6,000 extents, rewritten at once and across a snapshot, then a failover: between two servers of this release, and with 0.5.0 as the primary or as the standby. Contents and usage were equal.
- Four runs of `server restart --all` beside loops of `backup run`, `check run`, `volume release` and `file get`, twice: no command failed.
  With read-only copies, `check run` exits with 3 while one of their servers restarts, as documented.
- By reading: a retried run of commits on another lane, the order of heavy and light completions of one volume, a mutation that runs after its mirror was detached,
  leases inherited over two handovers, and cycles between the planner's rules for zones, full disks, slow disks and home servers.

## The record

The [fault campaign](../docs/internals/fault-campaign.md) recorded and checked the clients, with the policy on and three zones, at `--rate-scale 0.3` on a machine whose CPUs were oversubscribed
three to four times. So the rounds show nothing about latency. Mounts kept open files, mappings and every kind of lock, except in `zone_outages` and the heavy handovers, which use fewer actors.
Each round ended with `status --wait` and `check run`. `planned_stops` and `zone_outages` are in the campaign; [a patch](alternatives/protection-scenarios.patch) has the others.

The last eight rounds, of 45 to 70 s each, ran on commit 8270955a, after the fixes. None had a violation.

| Round | Seed | Faults | Checked operations |
|---|---|---|---|
| Planned stops, `restart --all`, crashes, freezes and cut-off mounts | 488996 | 59 | 528,380 |
| The same with two file servers and one client host of 0.5.0 | 353475 | 49 | 368,967 |
| Cut zones, and a zone's power losses | 163210 | 65 | 495,970 |
| The same with two file servers and one client host of 0.5.0 | 123998 | 40 | 288,681 |
| Empty and old disks after a crash or a planned stop | 592064 | 32 | 494,989 |
| Lost majorities, beside stops, power losses and stuck disks of file servers | 622919 | 72 | 492,568 |
| Handovers under bulk writes, connection resets and slow disks | 893445 | 90 | 272,332 |
| A rolling upgrade of all nodes from 0.5.0, with clients of 0.5.0 | 261180 | 68 | 628,004 |

The fault counts include those that actors inject into tools and mounts. Sixteen earlier rounds, on builds from before and between the fixes, had 1,366 faults and 8.4 million operations.
Their only reports were six of the `check run` exits above, in a scenario that accepted no status but 0.

With seed 1 and 20 s, both new scenarios passed 8 of 8 runs after the fix of the crash. CI still omits them: they reboot machines during promotions, and
a [known issue](../docs/known-issues.md) can then leave a volume offline. No round here hit it.

## Not checked

- Sanitizer builds, separate machines, and cells with more than about 30 volumes under faults.
- Slow links, the 30 minutes of a planned stop, the probation times, and the relief of a full disk.
- The return of a diverged member's records, beyond reading it.
- A restore that only a retired zone had committed: the survivor's new incarnation then has the same number as the lost one.
