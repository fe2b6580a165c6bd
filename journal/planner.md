# One planner on the sync site

In 0.5.0, each primary replaced its own standby after 30 s, and nothing reviewed a placement afterwards. The operator's evaluation and the test at production size showed what follows.
After a room's outage, 300 of 300 homes had both copies in the other room. A planned stop of 38 s rebuilt all 111 copies of that server, and it came back empty.
A disk with syncs of 500 ms kept its volumes, and got 20 of 30 new ones. One pair of servers cannot know the operator's intent, the other servers' speed or the zones' state. The sync site can.

The design is in `docs/internals/location.md`. Local figures are single runs on a shared machine with a load average of 60 to 130.

## Decisions

| Question | Options | Choice, and why |
|---|---|---|
| Who paces a rebuild? | A window of fills in the planner; or assign every target at once | At once. With 60 servers each survivor has 170 fills, so a window of 128 would cancel almost nothing when the server returns, and one stuck volume would hold a slot. The primaries know sizes and loads, and order the fills |
| How does a returning server cancel the rest? | By the window; or by reinstating the former standby | Reinstating. It needs one bit in the entry, `was_silent`, so that an operator's own replacement is not undone. In the simulation, a server that returns after 12 s has caused under a quarter of the copies |
| How does a standby that is in sync move? | Replace it, as in 0.5.0; or fill a second one first | Fill first. A room's return would otherwise take away the second current copy of every volume, for the time of its full copy |
| How is a volume handed over? | A flag in the entry; or a move job | A job, which servers of 0.5.0 already execute. The database fails it when the standby falls out of sync, so it cannot become a copy |
| Who declares a planned stop? | The command; or the server at `SIGTERM` | The server, so a reboot is planned too |
| Where is the evidence? | In the log; or in memory | In every member's memory. Only verdicts are logged, so an idle cell writes nothing, and a new sync site has watched the same outage |
| Is the policy the old default? | Reuse `adds_standbys`; or a second flag | A second flag. An upgraded cell with the default on may have volumes whose standby an operator has removed |

A rebuild must start within 15 s. A server counts as silent after 2.5 s, or 4 s if only another member has heard it, and an election can add 2 s. That leaves 8 s.

## Cost of a round

The planner shares the database's thread with the failovers that it follows. The limit is one pass over 40 bytes for each deviating volume, about 1 ms for 300,000.
`cellfs-planner-bench` has 300,000 volumes on 60 servers. The table gives the median and the slowest round, in ms. Only the last column had its CPU alone; on shared CPUs, an earlier commit of that design took 5 to 11 ms.

| Phase | Steps; commits | Reading each deviating entry | Keeping 40 bytes for each |
|---|---|---|---|
| Healthy | 0 | 0.4 | 0.15 |
| Policy turned on | 300,000; 150 | 42; 150 | 6.5; 81 |
| Server lost | 9,996; 5 | 25; 70 | 14; 93 |
| Zone lost | 300,000; 150 | 214; 368 | 11; 129 |
| Zone returned | 300,000; 150 | 151; 321 | 8.4; 117 |

I had guessed 50 ms for the first design (`alternatives/planner-reads-entries.patch`), and overlooked the cache misses of an entry's strings and submessages.
The slowest round is now the one scan after a change of a server's state. Applying 2,000 steps takes up to 21 ms.

`bench/protection.py`, with six real servers of 1,000 empty volumes in two zones, gave these times until every volume was protected, in two runs:

| Policy on | Planned restart, volumes back | Server killed; first step | Zone killed | Zone returned, two zones again |
|---|---|---|---|---|
| 4.3 and 5.0 s | 3.7 and 4.6 s | 12.3 and 12.8 s; 11.5 and 11.7 s | 14.3 and 19.1 s | 8.9 and 12.1 s |

## Slow hardware

A disk is slow above both 100 ms and ten times the median of the others. The floor lets hard disks and flash share a cell.
Taking the minimum of eight probes does not separate overload from slowness: a hard disk that one writer saturates delays every probe, while its idle peers answer at once.
So a probe discounts the server's own writes at 20 MB/s. That reasoning was not tested on a hard disk, and own reads are not discounted.
A link counts with its fastest peer, because a round trip is slow if either end is. Only the simulation has tested that.

A slow standby stays in sync until its successor has a copy, and for good if no server can take it. Evicting it would speed up writes, at the price of the second copy.
I rejected detecting a link's lost bandwidth by saturation at a low load. Expensive calls look the same, and a false verdict would move an overload from server to server.

## What tests changed

| Finder | Fault | Change |
|---|---|---|
| The first run on 12 servers | 16,422 volumes of 100 KB stayed in one zone: moves stopped at 90% of a disk, and rebuilds did not | One rule for both. `status` names the full servers |
| The same | After the zone's return, its servers had 1,500 primaries each, and the others 12,000 | A failed server got its volumes back by handovers, after a delay that grew with each failure. I took that out again: see below |
| The same | The database's thread wrote 13,820 audit lines for proposals | They are no longer audited |
| The second run on 12 servers | A server was destroyed while it was getting its volumes back. Seven had just been handed over, and their former primaries had not caught up, so they were unavailable. `status` did not name them | Volumes return only after a planned stop (`alternatives/return-after-failover.patch`). The sync site reports such volumes |
| The independent test of protection | A planned stop handed volumes to a full disk, and their writes failed | The takeover's own rule for space applies |
| The same | A removed volume's standby was not rebuilt. A volume with a job was not handed over, and paused for 6.2 s | Removed volumes count. The stop cancels the job |
| The same | The first server of a zone to boot got all standbys | Moves wait two minutes for the others, and standbys return to their home server |

I planted 16 defects in the planner and its command, one at a time. The simulation found 12 at once, and 3 more with new scenarios: a target that fails, and two with full disks.
It still misses one: forgetting that a next standby has failed, which repeats that attempt every 10 s and loses nothing.

## A room with the majority

The operator's evaluation needed `cell init`, an empty member, a vouch and a retirement of each disk. `zone retire` instead lets the surviving members elect a sync site that removes the others.
It needs every survivor's vote, not their majority, since a survivor that has applied more than the new sync site would have to exit. The permission expires after 4 s, so an abandoned command cannot split the cell when the room returns later.
Nothing can stop the lost members from forming their own majority if they do start again. Their tokens are revoked, and the manual says to erase them.

## What stands in the way

- A handover, and the switch to a next standby, leave one current copy until a catch-up has ended. I had counted both as losing nothing. Committing the former primary as in sync would close the first window, and allow the return after a failure: in the second run, it had restored the primaries of a whole zone.
- A handover pauses a mount's writes until the kernel's cached names have expired: 1.09 s with the mount's entry timeout of 1 s, and 0.59 s with 500 ms.
- `add-standby` with another server still replaces a standby at once. The planner cancels a next standby that it has no reason for, so that needs a mark for the operator's choice.
- The planner moves no volume without a standby, also not off a slow or full disk.
