# Fault tests that were relaxed after they failed

Several checks of the fault campaign were changed after a failure (see `fault-campaign.md`). A model that had not
written those changes read them against the promises. It found seven weaker than they should be.

| Change | What it could hide | Replacement | Verdict of a second model, which did not write it |
|---|---|---|---|
| The storm client left `hardest_case` for `retry_storm`, which ran only on request | A measured miss: busy replies of up to 1,046 ms | It runs by default, at the full rate, with the 200 ms limit. The generator resends 512 calls between reads of its sockets | Accepted. This changes the workload, but the generator never idles, and the round fails unless a server refuses calls. It needs 16 CPUs, and is skipped with fewer |
| `ESTALE` was accepted for listings of a release | A mount that always fails | No `ESTALE` is accepted | Accepted; stricter than P2 |
| `EIO` was accepted for a lock after 20 s without progress | A lock that never works again | Only if the mount's log names the lock, and the call overlaps 14 s in which that mount had no append acknowledged | Accepted. A lock lasts 20 s from a renewal that can be 6 s old. The manual had promised 20 s of outage, and was corrected |
| One disk fault excused I/O errors on every server for the whole round | Spurious `EIO`, such as the campaign's bug 4 | The error must name the faulted server, be of the fault's kind and overlap it | Accepted. A damaged dump is matched by time alone, because the report names no server |
| A backup that reported damage was not sampled for restores | A bad dump of its undamaged volumes | Only the reported volumes are skipped, and each report needs a fault | Accepted |
| TSan ignored any race with a RocksDB frame | Races on our buffers that RocksDB reads | Only a race in which RocksDB made both accesses is ignored | Accepted |
| No majority freeze started in a round's last 10 s | Half of a 20 s round's window | The load runs 10 s longer instead | Accepted |

The second model asked for three corrections, which were made: `hardest_case` had stopped checking its limits below 16 CPUs,
one actor measured an orphan's lifetime from before its unlink, and a search for "lock" also matched "block". One
relaxation remains. Below 8 CPUs, `hardest_case` does not assert the 200 ms busy reply: with 12 hosts on 2 CPUs it took 473 ms.
That is outside P5's stated assumption that server and client get CPU time, but it means that a small machine does not
check that limit. The control and failover limits are asserted everywhere.

The first model accepted the others: exit status 3 for deliberately damaged data, running the tests with time limits alone, the
libfuse and protobuf suppressions, and removing the network split that cut clients off while their reply times were checked.

The second model also accepted three [later changes](fault-campaign-second-pass.md#mistakes-in-the-harness). `ENOSPC` is allowed
for 1 s after space returns, which relaxes the check but no promise. "No mount remains" checks the result instead of an exit status.
The wait for restarting servers is bounded, and every restore is still verified after it.

## A short read is an error report

`disk_errors` seed 100006 reported wrong data from a `pread` of 127,742 bytes, with the expected beginning. The mount had logged two
`EIO` replies for that thread, from a disk that was failing its reads. The same calls on a local cell return 94,523 correct bytes:
the kernel returns the cached pages before a failed one, and drops the error. The check was wrong. A correct prefix now counts as
`EIO`, so it passes only if the mount logged a failure for that thread, naming a server whose disk was failing at that time.

## Dumps are restored on a server that keeps its disk

In `restores` seed 210014, a fault outlasted the load and rolled back the disk on which the load had just restored a dump. The restore
reported its failure, correctly, and the load called that a lost write. If some servers are declared lost, the load now restores on
another. Every sampled dump must still be restored and read back.

## A mutation gets ten rounds instead of three

`no_minimum_release` passed seeds 1 to 3 of `partitions`, so the script reported it as not caught. It shows only if a client fails over to a
copy that lags at that moment. The same build failed seeds 4 to 6, three of four rounds of `mixed` and one of four of `lost_disks`. The
script now tries ten seeds. So one round, as in CI, would miss such a bug about half the time.
