# Moves between the disks of one server, and what a faulty disk costs the others

## Problem

With one disk of a server full and the other empty, 20 of 20 volumes on the full one got `ENOSPC`. `volume move` to the same server did nothing,
and `status` reported no problem with 1 MiB left. The database already accepted a job with another store of the same server, but no command started one,
and the file server could not have finished it.

## Options

| Option | Verdict |
|---|---|
| Copy within the process, and exchange the copies in memory | It saves TLS on the loopback, but needs its own crash protocol, because no commit spans two stores. Not built |
| The move protocol, with the server as its own target | Chosen. The durable handoff on the source is already the one commit that decides. Locks, request IDs, snapshots and the standby move as between servers |

Four assumptions of that protocol did not hold within one server:

- A sealed copy made calls wait, although the source must serve on after an aborted handoff.
- A redirect would name the server itself. Calls now wait instead, and listings show the volume as claimed, so no backup misses it.
- A crash between the target's publication and the source's deletion leaves two copies with one job ID, and the source's can have the higher epoch.
  The phase now decides before the epoch does.
- A restarted server waited only for the source's disk.

**A wrong guess.** The first version waited only while a partition was closed. The test that fails each sync of a move in turn, and restarts without one disk, found that an
emptied directory can open as a new store. The move was then abandoned, and the volume went offline when its disk returned. It now waits until each store is open or retired.

`volume move` without `--partition` still leaves a volume on its server where it is, because repeating an interrupted command must not copy it again.

## Isolation

`bench/disk_isolation.py` loads the faulty first disk with 64 writers of 1 MiB, 24 moves and 24 releases, and appends with `fsync` on the second disk as the same user.
One run each, on busy CPUs and a shared disk, where a run without a fault had a p99 of 45 ms.

| Fault | p99 through the loaded mount | Through another mount | Release; move of a healthy volume | Server's growth |
|---|---|---|---|---|
| Full | 25 ms | 19 ms | 0.07 s; 0.13 s | 28 MiB |
| Stuck | 49 ms | 32 ms | 0.44 s; 0.38 s | 30 MiB |
| Failed | 33 ms | 22 ms | 1.0 s; 0.19 s | 15 MiB |
| 400 ms for a sync | **596 ms** | 13 ms | 0.92 s; 0.82 s | 53 MiB |

`status` named the disk in each case. Threads, caches and the disk queue already belonged to a partition. Reading the code found two things that did not:

- The permits of moves and releases were the server's, and only a stall of 4 s returned one. Eight moves from a merely slow disk held all. They are now each partition's.
- The cache of location entries is on the first disk, and a job's step waits up to 500 ms for it. That is left as it is, and probably explains the jobs' times above.

## What stands in the way

A mount that itself saturates a slow disk waits about one of its syncs for calls to the same server's other disks. Other mounts of the same user do not, and a stuck disk
refuses at once. So the likely cause is the credit of the mount's one connection, which knows no disks. That is not confirmed. A fix needs credit for each disk in the RPC protocol.
