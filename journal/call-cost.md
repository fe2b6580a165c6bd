# The cost of a call after the correctness work

**The target of 150,000 calls a second on 4 cores is missed.** The first sections' figures are from a machine with a load average of 50 to 200 and no hardware
counters, where a call costs 64 µs instead of 41. Capacity could not be measured there, so these are sampled CPU times, and only their ratios carry over.

`night_capacity.toml` at 50,000 calls a second, two runs, in µs for each call of any kind:

| Part | µs |
|---|--:|
| `send`, `recv` and `epoll` in the kernel | 21 to 23 |
| Transactions | 6.0 to 6.5 |
| The log's thread | 4.0 to 5.2 |
| Credits, most of it their lock once the server is overloaded | 1.4 to 3.5; 5.3 in a third run |
| Access checks, with the walks for private directories | 1.4 to 1.5 |
| The table of open files, with its scan of every volume | 0.08 |
| Space accounting | 0.03 to 0.09 |

The suspects were the last three. They are small, and were left alone. The kernel's networking alone is a third of a call, and no function of ours has 1%.

## Mutations that read the tables

Two lookups missed the cache by design, and sent the transaction to a worker and to RocksDB. A removal asks for the file's lock record, which rarely exists.
A move or a change of privacy asks whether the newest snapshot has the inode, which is usually newer.

At 20,000 calls a second, two alternating pairs. Each change is told apart by the samples under its function; the later build also has the disk queue and standbys.

| µs for each call | Before | After |
|---|--:|--:|
| Record lookups: a volume keeps its records' keys in memory, up to 1,024 | 0.78, 0.77 | 0.19, 0.17 |
| Snapshot lookups: a volume remembers the first inode of its epoch | 0.68, 0.73 | 0.00, 0.00 |
| All transactions | 8.01, 7.85 | 6.46, 5.74 |
| Encoding dumps into a reserved buffer | 0.88, 0.94 | 1.22, 1.26 |
| Maintenance, in MB/s | 39, 33 | 64, 64 |
| The whole server | 119, 119 | 127, 119 |

Transactions are a fifth to a quarter cheaper, which is 1.5% of the server. The reserved buffer's gain is unproven, because the disk queue changed how much was dumped.

## Our TLS record layer

`alternatives/openssl-records.patch` lets the server use `SSL_read` and `SSL_write` on memory BIOs. `peer_mix.toml` at 200,000 offered calls a second for 6 s, alternating:

| | Ours | OpenSSL 3.0's |
|---|---|---|
| Completed calls a second | 63,700; 93,300; 96,200 | 60,500; 76,500; 41,800 |
| Share of samples in TLS and cipher libraries | 3.0%; 3.7%; 3.0% | 11.5%; 12.5%; 10.8% |

The rates are too noisy to trust. The shares imply 9 to 10% more calls, without OpenSSL's allocations and copies, and the echo server gained 30%
(`rpc-transport.md`). The bar was 10%, so ours stays, narrowly. Measure again with an OpenSSL that has VAES code. This kernel has no TLS module.

## Memory with 2 million files

| | Reported for 4ceb03b | Now, one run |
|---|--:|--:|
| A check, in the server: inodes in a sorted deque, entries left encoded | 380 MB | 193 MiB |
| Extracting one file: only its subtree is loaded | 960 MB | 37 MiB |

Both still grow with the file count, and a check that finds a defect also builds an index of all paths. A subtree with a file that is older than its directory costs a third pass over the dump.

## A second pass

`night_capacity.toml` was overloaded at 75,000 calls a second when we profiled it again, at about 50 µs a call. Other work ran on the machine's other cores.

| Part | Share of samples |
|---|--:|
| `send`, `recv` and `epoll` in the kernel; waking the client alone has 8.5% | 40% |
| Mutation handlers and their completion | 10% |
| Read handlers and prefetching | 10% |
| RPC, credits, cipher, protobuf and allocation | 20% |
| Dumps, checks and clones | 9% |
| The log's thread | 4.5% |
| The cleaner, checkpoints and compactions | 5.5% |

With the quiet machine's 39 µs, the kernel takes 16 of the 26.7 that the target allows. The rest would have to halve, and no part of it is large.

The comparisons below ran alone on 32 cores. The rate rises to 130,000 or 140,000 in 15 or 16 s, with a mean of 100,000. The figure is the mean goodput, which exaggerates
differences in capacity. Each has three alternating runs.

| Change | Goodput without, thousands | With | Kept |
|---|---|---|---|
| ThinLTO and a profile from `training.toml`, for the server only | 60, 57, 61 | 68, 70, 64 | In the packages |
| Dumps and checks at 45 MB/s instead of about 95 while the loops are saturated | 53, 54, 51 | 79, 61, 78 | Yes |
| The log's thread and background work leave the busiest loop's CPU | 67, 70, 73 | 79, 61, 78 | Yes |
| Batched reads for maintenance, and unindexed request records | 62, 65, 62 | 60, 57, 61 | Yes: maintenance became 40% faster |
| Speculative credit is withdrawn at a wait of 50 ms instead of 15 | 79, 61, 78 | 32, 74, 58 | Not on this evidence |
| `SCHED_BATCH` and longer slices for low-priority threads, one run | 61 | 52 | No |

The host withheld much CPU time in the first round of rows 2, 3 and 5, and some in the second.

**The tail comes from one loop.** With a backlog, the server completes 130,000 calls a second, since they then share packets. Yet its p99 jumped from 15 to 300 ms at
85,000. Samples by thread and half second showed one or two loops that never slept, while the others did. The kernel leaves the log's thread and a checkpoint where they are.
We had removed the rotation over CPUs on the evidence of a disturbed measurement (`disk-scheduler.md`). Its replacement moves a thread only when its loop has been
busy twice as long as another. The jump then came at 104,000, 84,000 and 112,000, against 88,000 in all three runs without it.

**Request records** are written by every mutation and read only at the start. Keeping them only in the log would need a new stored format, and a copy of all live ones in
each checkpoint. Instead their operations stay unsorted in memory, and the checkpoint sorts them once. The merging thread's share fell from 1.8% to 0.15%, and
the checkpoints' stayed at 1.7%. Their table in memory has 0.9%.

**The profile-guided build** saves 2 to 5% of the CPU time of a call. It trains within the build, so no profile is committed. Only the file server gets it: client code
that a server never runs would be optimized for size. With the release build, it takes under 5 minutes on 32 cores.

## Against the release and Ganesha

The release build of 69aded9, on reserved cores of a machine whose other cores and disk were busy. A call costs a quarter more there than alone. Alternating runs:

| `night_capacity.toml` at 75,000 | p99 of reads / mutations, ms | Server CPU for each call, µs |
|---|---|---|
| 4ceb03b | 14.0 / 18.9, 5.4 / 9.6, 8.1 / 12.7 | 48.0, 46.5, 48.3 |
| 69aded9, with maintenance at 43 to 46 MB/s | 13.8 / 18.7, 11.0 / 16.9, 10.6 / 15.6 | 49.4, 49.1, 49.6 |

So a call is no cheaper than in 4ceb03b, which does not report its maintenance's rate. We did not search for either capacity, or run on 8 or 16 cores.

`peer_mix.toml` at 120,000 for 30 s had a goodput of 116,100, 119,300 and 116,500, with a mutation p99 of 59, 19 and 51 ms; the third run was invalid.
Ganesha with 96 connections made 58,800, 29,100 and 57,400 calls a second in between, and with 960 connections 70,300 in one run of 5 s. Against that best, the ratio is 1.7.

## The longest write

One run of `long_writes.toml`, on 14 cores that it shared with builds and tests, at a load average of 80 to 160. **The 100 ms are missed, and the run cannot tell by whose fault.**
In the first 12 minutes the longest mutation took 205 ms, and a separate program's write and sync 117. Later, for 20 s, the median read took 100 to 600 ms, the server refused
calls, and one mutation was retried for 19 s. No backup or check ran then, and the disk was at a tenth of its limit. We suspect a lack of CPU time, and have no profile. No result was wrong.

## Not built

| Candidate | Its part of the profile |
|---|---|
| Another lock for volumes | The spinning lock has under 0.12% of the samples. |
| Batched transactions | Submitting to the log has 0.5%. The rest of a transaction would only move to another thread. |
| Flat nodes | Their dependent loads have about 2%. |
| Fewer allocations | jemalloc has 3.4%, spread over all of the code. |
| Fewer copies | All copies have 4.3%, and no caller more than 0.9%. |
| Reused segment files | Syncing the metadata of a growing file has 0.8%. |
