# The cost of a mutation

This continues [the commit path](commit-path.md). The targets are 100,000 durable mutations a second on 8 cores, and 70,000 with standbys, with a p99 within 20 ms.

## Where the time goes in 0.6.0

`mutation_capacity.toml` at 35,000 mutations a second on 5 reserved vCPUs of a busy Xeon, with the data on tmpfs. One profile, by each function's own samples, in µs for each mutation.

| Thread | Total | Kernel | Volume and store | RPC, credit, cipher | Protobuf | Allocation, copies | Locks | Handlers | Disk queue | RocksDB | Other |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Network loops | 68.9 | 21.3 | 10.6 | 10.7 | 6.0 | 6.1 | 2.7 | 3.7 | 2.1 | | 5.7 |
| The log | 10.5 | 5.0 | 2.1 | 0.2 | 0.2 | 1.3 | 0.9 | | 0.2 | | 0.6 |
| The cleaner | 4.8 | 0.9 | 0.8 | | 0.1 | 0.7 | 0.2 | | | 1.3 | 0.8 |
| Checkpoints | 2.8 | 0.7 | 1.5 | | | 0.2 | | | | 0.2 | 0.2 |
| All | 88 | 28 | 15 | 11 | 6.3 | 8.3 | 3.8 | 3.7 | 2.3 | 1.5 | 8 |

No function has over 5%. The receipt's MAC has under 0.1 µs, because the mutations of one sync already share it.

**Roofline.** The loops' kernel, RPC and cipher time, 32 µs, is that of any call with a grant. A mutation must also parse 5 KB, copy it twice and change two nodes, for which we allow 10 µs, and
the log, the cleaner and checkpoints 8 µs. That is 50 µs, or 160,000 a second on 8 such cores, with 550 MB/s of log. The log's thread alone allows 95,000.

**A sync's tail is the scheduler's.** On busy CPUs, a direct write of 16 KiB took 0.15 ms and its `fdatasync` 3.8 ms. The kernel's tracepoints showed the device finishing the flush within 0.15 ms.
But a kernel worker submits the flush, and preempts the caller to do so. The CPU then went to the other runnable thread until the next tick, 4 ms later. That matches the commit stage's p99 of 3.3 to 4.1 ms in
[loop stalls](loop-stalls.md).
