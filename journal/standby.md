# A synchronous standby

A failed file server stopped its users until it was repaired, and a lost disk cost the writes since the last backup.

## What travels

| Option | Verdict |
|---|---|
| The store's log records | Rejected by reading: a copy that a change stream filled has other blobs and other tree shapes |
| The calls, executed again | Rejected by reading: background erasure raises the version, and depends on the tree shape |
| The changed nodes of each transaction, as change stream records | Chosen. One encoder serves dumps and commits, and one function applies both |

The plan was to end a fill with the handoff of a move. That is unnecessary: the mirror is attached in the commit of the last
snapshot and queues until the standby has that snapshot, so writers never stop. The copy rounds, the writer throttle and the pull are shared
with moves. A returning copy declares its own changes to be an unsealed stream, which the existing rollback discards.

## Departures from the starting design

- The compare-and-swap is on a term, not the generation, which unrelated changes raise.
- Commits flow only between the two processes that paired. So the standby needs no durable revocation and the primary no log. The price
  is that a restart needs a majority and a catch-up.
- A move or restore evicts the standby first, instead of shipping its handoff. The volume has one copy meanwhile.

## What the checks found

The simulation was first run after the protocol had been connected. It found two ways to lose a write:

1. A standby is promoted, and its disk is then rolled back to a time when it was the primary. It saw a newer term that named it, and served.
   Now "in sync" registers the positions of both stores.
2. A rolled-back standby compares positions with a live primary whose own sync is slow. They are equal, the standby takes over, and the primary then
   acknowledges commits that the standby had confirmed before its rollback. Three of four batches of 25,000 seeds failed this way. Now a primary does not answer while it mirrors.
   This exists only because commits are shipped before the local sync.

It also showed that a reboot between promotion and activation can leave the volume offline. That is safe, and remains.
The campaign's logs showed fills that failed again and again because both copies had used one snapshot ID; a copy now skips IDs when it is unpaired.

Afterwards, 100,000 seeds with 235,059 failovers had no violation, and neither had 19 campaign rounds with 1,633 faults. Eleven of those were other scenarios with standbys turned on.

| Planted defect | Seeds of 2,000 that catch it | `standby_partitions` |
|---|---|---|
| Acknowledging early | 714 | 4 of 4 rounds |
| Promoting a stale standby | 21 (rolled back) | 2 of 2 (out of sync): lost writes in one, a timeout in the other |
| Serving past the lease | 635 | 0 of 4, because clients followed the database. 1 of 4 once a fault isolated a client together with its server |

## Measurements

`bench/standby.py`: 5,000 volumes on one server of 4 CPUs, 28,000 operations a second, with backup and check. All servers shared **one machine and one disk**
with unrelated work, at load averages of 30 to 150. Each row is one run. An attempt on separate machines gave no figure: its script did not wait for 5,000 fills,
which took over 30 s there. Small volumes now take two rounds; that gain is not measured.

| Row | Longest read, s | Longest mutation, s | Read/mutation p50, ms | Bystanders' p99, ms | CPU s, primary + others |
|---|---|---|---|---|---|
| `no_standby` | 0.04 | 0.06 | 0.43/2.21 | 3.8/8.1 | 36.2 + 10.8 |
| `no_fault` | 0.04 | 0.16 | 0.61/7.04 | 4.4/17.9 | 45.1 + 32.0 |
| `no_fault`, shipping after the sync | 0.02 | 0.08 | 0.35/4.03 | 2.8/10.1 | 43.8 + 29.2 |
| `kill` | 2.71 | 6.33 | 0.38/6.66 | 4.7/11.4 | |
| `freeze_with_sync_site` | 2.87 | 6.35 | 0.73/9.21 | 7.4/15.5 | |
| `freeze_standby` | 0.48 | 1.42 | 0.35/3.29 | Some were on the frozen server | |

No operation on the homes failed in these runs. Three more runs collapsed, with waits of 15 to 60 s and no wrong result: one each of `no_standby`, `no_fault` and
`freeze_standby`. The cause is unknown; competition for the pinned CPUs is a guess. Capacity was not measured. The CPU times suggest 80% of the goodput if only the
primary is the limit, and 61% if every server is both primary and standby, which would miss the target of 75%.

## Shipping before or after the local sync

Before, the two syncs overlap; after ([patch](alternatives/ship-after-sync.patch)), they add up, but the standby is never ahead. The expectation was a clear win for
shipping before. The runs do not show it: its median was 3.3 to 9.2 ms depending on the machine's load, against 4.0 ms. With one disk under both copies, the syncs
cannot overlap. Shipping before stays on that reasoning alone, and needs a measurement on separate disks.

## Failover by volume or by pair of servers

Leases by volume would take 50,000 renewals a second for 5,000 volumes; by pair they take 10 for each peer. Decisions by pair would make one damaged volume or failed
disk move all of a pair's volumes. So the lease is by pair, the decision is by volume, and 1,000 decisions share a location commit.
The [alternative](alternatives/failover-by-volume.patch) has a commit for each volume. In one `kill` run, its longest read took 8.78 s and its longest mutation 8.71 s, against 2.71 and 6.33 s.

## Open

The standby's writes bypass its disk's fair queue, and shipping runs on the volume manager's one thread. A hung disk on the primary causes no failover.
The standby erases a truncated file in one commit, so a very large one may get it evicted.

[The next entry](standby-at-peak.md) closes all but the last, and repeats the measurements.
