# Earlier runs of a small cell, and of power cuts between machines

These figures stood in the manual until 0.8.0. They are of the commits that they name, and were not repeated.

## A small cell

Twelve file servers and 2,700 clients on 18 reserved cores of one machine. Each server's link carries 30,000 packets a second:

```sh
bench/limited_ports.sh BIN_DIRECTORY 30000 bench/workloads/morning_peak_small.toml --rate-scale 0.25 --server-cpus 2
```

| At commit 2be9e1f | Two runs |
|---|---|
| Failed operations of ordinary users, of 590,000 | 0 |
| Uncached software readers' p99 in the last 10 s | Under 25 ms on every server |
| Slowest read of a read-only copy | 1.4 and 1.5 s |
| Uncached software readers' calls for each operation | 1.01 |
| Caching software readers' calls for each operation; for each miss | 0.81; 1.11 to 1.12 |
| 150 moves | 1.5 s |

`cell_overload_small.toml` offers about three times the capacity of all twelve links for 20 s. In one run at d4d3581, the cell completed 46,000 operations and
351 MB a second, against 24,000 and 393 where it first saturated, because small operations go first. Only the heaviest group had failures. The slowest
busy reply took 138 ms, first response 714 ms and control reply 24 ms. **Latency was normal only 26 s after the rates were**, when the clients' backlog of 260,000 operations had drained.

| Other measurements | Result |
|---|---|
| `bench/location_targets.py minority` at d722403, nine runs each: a new client's lookup with three of five members killed; frozen | p99 of 20 to 34 ms; 110 to 116 ms |
| `bench/slow_links.py` at 0ef00fd, three runs each: 32 MiB over 20 Mbit/s, unreplicated; from four copies | 14.8 to 15.0 s; 14.9 to 15.3 s, both with 1.05 times the bytes |
| The same: 30 readers of 4 MiB behind 100 Mbit/s | 10.9 to 11.0 s; 11.1 to 11.4 s with 1.06 to 1.08 times the bytes |

## Power cuts and partitions

Four file servers and five location servers on five machines, with 420 volumes, 1,100 clients and 8 mounts on two more. Three machines also mount one shared volume.
Each run has 200 s of writes, backups, checks, releases and moves, and no heavy user. Faults come about 5 s apart. A power cut drops unsynced writes and the
runtime directory, but keeps the kernel's boot ID. A partition lasts 8 s.

| Commit | Standbys | Operations a second | Power cuts: one machine / all five | Partitions: two-way / one-way | Checked results | Calls on the shared volume | Failed operations | Violations |
|---|---|--:|---|---|--:|--:|--:|---|
| 2f23e48 | Yes | 18,000 | 9 / 0 | 8 / 0 | 3,296,028 | 37,185 | 0 | 0 |
| 2f23e48 | No | 13,000 | 3 / 3 | 4 / 7 | 2,489,752 | 30,384 | 0 | 0 |
| 2f23e48 | Yes | 13,000 | 3 / 3 | 4 / 7 | 2,498,799 | 31,360 | 98 | 0 |

No acknowledged write was lost, and no read was stale. The failures are timeouts after 60 s of repeated faults.
With standbys, a batch of eight moves took up to 149 s; without, 30 s. [The journal](separate-machines.md) has the other runs.
