# Checking every result of a load run

**Problem.** Each result must be checked against what was acknowledged before it began, across processes and
machines, at 150,000 results a second. Writes overlap at arbitrary byte offsets, some get no reply, and the clocks of
two machines differ by tens of milliseconds. One false alarm would make every later alarm doubtful.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Why not |
|---|---|
| A model in shared memory, checked online | One machine only. A popular file's lock would couple the groups' latencies. A read can finish before the reply to the write that it shows, so it needs a history anyway. |
| Self-describing blocks (writer and sequence in each) | Needs aligned writes. A one-byte write cannot name itself. |
| A linearizability search without hints | Exponential in the concurrent writes to a popular file, of which a paused server collects thousands. With only a checksum of each read there is nothing to prune by, and keeping the bytes costs 150 MB/s. |
| **Record, and replay in the order of the server's versions** | Chosen |

The versions only propose an order. The checker verifies that it agrees with real time and that replaying it gives
every checksum, size, access time and listing. A server that lies about versions is caught by the contents. A record is
104 bytes, whatever the transfer's size, and volumes are independent, so the check divides over threads and machines.

A release is checked without knowing its snapshot: each result bounds the snapshot's version from below (what it shows)
and from above (the next mutation, which it omits), and the bounds must intersect. Restored dumps use the same code.

Read-to-read order is deliberately not checked. While a mutation waits for an invalidation, an uncached reader may see
it and a cached reader not yet, and P1 allows that.

## Mutations without a reply

They have no version. Three measures keep the search small:

1. After the run the faults are undone while the clients still retry, so request IDs turn most unknown outcomes into
   known ones. Those operations still count as failed.
2. The model branches only where `previous_data_version` shows a change that no acknowledged mutation made. An unknown
   write that was never executed then costs nothing.
3. Beyond 512 candidates the file's contents are reported as unverified, never as right or wrong.

## Many machines

`campus_cell.toml` makes about 100 million results, or 10 GB of history, too much to collect on one machine. Even its
11 million mutations do not fit in 64 MiB. Sampling volumes would weaken the check. So each shard checks a share of the
volumes and receives their records as files in the cell itself. That also gives the barrier for the common start, and
lets `capacity` work across machines without further code. The cost: the cell must be serving after the run.

The clock bound applies only between records of different shards, so staleness within a machine is still found exactly.

## Removes and renames

Removing files by popularity would, by arithmetic, empty the most popular volume of `campus_night.toml` within two
seconds, and the rest of the run would measure cheap "not found" replies. So they act on files created during the run, as
the peers' generators do. A missing initial file is then always a violation.

## Wrong guesses

- The randomized test of the checker (100 seeds, lost replies, skewed clocks) found a false alarm on its first seed: a
  signed comparison of access times.
- Equal versions were at first the only sign of a rollback that a later write covers. Versions are volume-wide, so the
  later write can get a higher one. The check now uses `previous_data_version`.
