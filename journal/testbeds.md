# Testbeds, and the starting point of the new scheduler

## Problem

The README gave other users' p99 as 2 to 9 ms. Between separate machines the same workload gave 105 to 1,065 ms, and
`cellfs-load` exited 0 for a run in which 9 million operations of ordinary users failed. Loopback has no link to fill, the data
fitted in memory, caching clients did not send what a mount sends, and busy replies were timed only from the send.

## The starting point: commit b58497d

Its overload control is that of 4ceb03b. `bench/testbed_table.py` on an idle virtual machine with 32 AMD EPYC vCPUs, one run
for each row, so a difference under a factor of two means little. Latencies are reads / mutations of all ordinary groups and four
mounts. Heavy users' rates are means over the whole run. No run had a violation.

| Run | Others' p99, ms | Worst second | Mounts' p99 | Failed | First response, ms: others / heavy | Heavy, 1000/s: offered / sent / completed | Refused, 1000/s: server / local | Heavy MB/s | Maintenance MB/s: mean / worst window | Control, ms | Verdict |
|---|---|---|---|---|---|---|---|---|---|---|---|
| campus_night:loopback | 10.9 / 11.6 | 15.1 / 23.3 | 4.9 / 15.4 | 0 | 72.0 / 263 | 338.8 / 147.9 / 96.4 | 51.5 / 1.6 | 108.9 | 14.0 / 9.6 | 5 | Passed |
| campus_night:ten_gigabit | 4.2 / 9.9 | 33.3 / 76.8 | 5.0 / 11.8 | 0 | 148 / 262 | 338.8 / 108.3 / 60.0 | 48.3 / 0.5 | 67.3 | 13.3 / 9.1 | 5 | Passed |
| campus_night:gigabit | 15.0 / 27.1 | 27.6 / 53.8 | 18.9 / 25.9 | 0 | 268 / 1,856 | 338.8 / 27.2 / 27.0 | 0.1 / 104.8 | 29.9 | 17.2 / 12.9 | 24 | Passed |
| campus_night:packet_limited | 2,621 / 5,571 | 4,129 / 27,525 | 40,894 / 40,894 | 0 | 21,403 / 10,036 | 338.8 / 39.0 / 37.9 | 0.0 / 109.7 | 42.3 | 23.2 / 7.2 | 1,244 | Passed |
| campus_night:packet_limited:without_heavy | 11.9 / 24.6 | 38.9 / 76.8 | 14.1 / 20.2 | 0 | 323 / 0.0 | 0.0 / 0.0 / 0.0 | 0.0 / 0.0 | 0.0 | 79.4 / 63.2 | 136 | Passed |
| mixed_overload:loopback | 3.4 / 299 | 5.1 / 1,032 | 3.3 / 7.8 | 0 | 1,958 / 1,913 | 201.6 / 125.9 / 37.6 | 84.4 / 0.8 | 559.9 | 34.2 / 19.9 | 3 | Passed |
| mixed_overload:ten_gigabit | 4.1 / 112 | 6.2 / 975 | 3.5 / 8.7 | 0 | 1,805 / 1,776 | 201.6 / 93.8 / 20.0 | 75.7 / 0.5 | 403.7 | 30.9 / 21.2 | 5 | Passed |
| mixed_overload:gigabit | 42.0 / 4,653 | 105 / 4,981 | 20.7 / 97.3 | 0 | 4,936 / 17,089 | 201.6 / 46.7 / 20.8 | 10.7 / 143.3 | 51.8 | 66.9 / 22.8 | 100 | Passed |
| mixed_overload:packet_limited | 1,049 / 5,046 | 3,441 / 5,505 | 3,604 / 3,703 | 0 | 5,068 / 17,236 | 201.6 / 51.8 / 23.9 | 10.3 / 152.7 | 45.4 | 45.7 / 32.0 | 723 | Passed |
| cold_server:slow_disk | 64.0 / 58.9 | 77.8 / 78.8 | 51.7 / 61.4 | 0 | 90.1 / 153 | 10.1 / 3.9 / 2.5 | 1.6 / 0.0 | 95.4 | 30.0 / 28.2 | 2 | Passed |
| morning_peak_small:packet_limited | 60,000 / 60,000 | 60,000 / 60,000 | 12,714 / 12,845 | 101,186 | 42,097 / 570 | 21.9 / 20.8 / 20.8 | 0.0 / 4.3 | 22.9 | 101 / 101 | 564 | Failed |

- **`packet_limited` reproduces the collapse.** The heavy user raises the others' p99 over 200-fold, and the server refuses nothing:
  it uses 2.6 of its 4 cores and does not see the queue. The verdict judges failures, not latency, so the run passes.
- **`cold_server`:** the read p99 is 2.3 ms in the first 10 s, and 65 to 69 ms in each window with the backup, check and scanner.
- **`morning_peak_small`:** the read p99 is 5.7, 3.4 and 26 ms in the first three windows. From the release to the end, 24 s after
  the frozen server resumed, over 1% of reads fail in every window; 4.3% of all ordinary operations do. From 50 to 60 s, seven servers
  have a read p99 over 20 s and five have 1.7 to 3.2 s. Uncached readers go from 1.0 to 1.55 calls for each operation, and caching ones
  send 2.45 for each miss. The 150 moves take 30 s. The full-size `morning_peak.toml` has not been run; its rates are estimates.
- The loopback read p99 of `interactive` alone is 6.9 ms, where 4ceb03b's tool measured 2.2 to 7.3 ms on other machines. The clients
  now prefetch; that was not separated from the difference between machines.

### Between separate machines

The same commit, with `bench/sharded_run.py` on ten virtual machines of shared hosts, connected by software tunnels with an MTU of
60,000. `file-0` had 4 of its machine's 8 cores, and five client machines had 8 each. The runs followed each other on one cell, in this
order, without mounts or node events. The heavy users of `mixed_overload` had two of the five machines.

| Run | Others' p99, ms | Worst second | Failed | First response, ms: others / heavy | Heavy, 1000/s: offered / sent / completed | Refused, 1000/s: server / local | Heavy MB/s | Maintenance MB/s: mean / worst window | Control, ms |
|---|---|---|---|---|---|---|---|---|---|
| campus_night without heavy | 18.9 / 27.1 | 38.9 / 63.5 | 0 | 235 | | | | 21.7 / 18.8 | 25 |
| campus_night | 1,556 / 2,720 | 2,064 / 4,129 | 0 | 6,125 / 6,263 | 338.7 / 47.8 / 46.2 | 1.5 / 88.0 | 51.5 | 9.3 / 1.6 | 72 |
| mixed_overload | 129 / 4,456 | 406 / 5,046 | 0 | 4,901 / 17,192 | 201.5 / 50.6 / 21.5 | 14.2 / 135.1 | 54.7 | 17.2 / 8.6 | 288 |
| mixed_overload without heavy | 13.8 / 25.3 | 27.9 / 42.0 | 0 | 54.4 | | | | 34.9 / 25.0 | 15 |

`packet_limited` is within about a factor of two of these for `campus_night` and for the mutations of `mixed_overload`, and eight times
worse for the reads of `mixed_overload`. In that workload about 3,000 ordinary mutations waited for a lease to expire.

Even the runs without heavy users had two or three such waits, all in the last second: a worker that had finished exited with its
leases. Workers now surrender them. Both tables predate that fix.

## Links

Each file server's queues are token buckets in a router namespace, because a queue in the sender's namespace pushes back on its
sockets. `packet_limited` redirects both directions into one bucket, whose size table charges a small packet as a full frame.
Segmentation offload stays on, so a large transfer draws fewer acknowledgements than on a wire.

**The first version collapsed for the wrong reason.** `campus_night` failed on `packet_limited`, as hoped, but it also failed on
`ten_gigabit` without the heavy user. The first guesses, a busy machine and prefetching, were wrong. The buckets were empty and had
dropped nothing, while `/proc/net/softnet_stat` showed two of the server's four CPUs processing over half of all packets, at 100% softirq time.
The tasklet that drains a queue also runs TCP for the receiver, whose acknowledgements schedule further tasklets on the same CPU.

| `ten_gigabit`, 15 s without maintenance, on a busy machine | `interactive` p99, ms | Slowest control reply, ms |
|---|---|--:|
| A redirecting device for every host, no steering; `batch` at 5,000 a second | 5,571 / 5,964 and 2,687 / 4,588 | 1,450 and 1,167 |
| Such devices only for file servers, each host's packets steered to its own CPUs, four CPUs for the router; `batch` idle | 7.8 / 15.6 | 5 |

The server now uses 2.0 cores for 23,500 calls a second; between separate machines 4ceb03b used 1.8 for 23,000.
The ordinary users of `campus_night` alone put 120,000 packets and 79 MB a second on its link, which is 80% of `packet_limited`.
The caching readers of software fetch 49 MB a second to read 14.

The namespaces have no names, so nothing outlives a killed run. Cgroups and mounts do, so a process that waits on the run's file
lock removes them. A private mount namespace was rejected: it would keep other programs' FUSE mounts alive during the run.

## Disks

The cgroup throttles the disk that holds the run's directory. A loop device would also work on file systems without one, but needs a
mount inside the cell's directory. A fixed memory limit of a tenth of the data is below the server's heap for any small workload, so
the limit follows the heap, 32 MiB above it, where that is more. `cold_server` peaked at 415 MB of resident memory, which is above
a tenth of its data. Only cgroup version 1 has been run; the version 2 path is untested.

## Time and verdict

- A first response is timed from the call's submission to its channel. The time that an operation spends in the client before that,
  waiting out an earlier refusal, counts only in its latency.
- Workload files do not say who overloads, and only heavy users may time out. A rule on each user's peak demand classifies the
  existing workloads, and the key `heavy` covers a crowd of moderate users.
- Dense histograms for each server and second would take about 200 MB in each worker at 60 servers and 300 s. Large runs therefore keep
  only windows for each server.

## The counts of damaged volumes

In the whole-cell run, 25 volumes were damaged; the backup reported 24, and two checks 20 and then 13. Either the checks missed
damage, or users overwrote it. The tool now reads every file after the run, and fails if damage is still there that a later check
did not report. With 25 of 100 volumes damaged at 2 s:

| Users' operations a second | Backup at 3 s | Check at 6 s | Check at the end, 20 s | Still unreadable |
|--:|--:|--:|--:|--:|
| 1 | 25 | 25 | 25 | 25 |
| 3,000 | 24 | 24 | 15 | 15 |
| 15,000 | 20 | 18 | 9 | 9 |

Nothing was repaired, and the last check equals the read-back each time: writes replace the damaged data of small files, and the check
missed nothing. These runs did not reproduce that backup's four failed volumes. A server lost power in that night, and a backup gives
up on a volume after 25 s, which would explain them; the result now keeps the reason as `first_failure`.
