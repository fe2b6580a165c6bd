# Calls and bytes that no operation needs

## The problem

Once the simulated clients prefetched as a mount does, the caching `lab` clients of `campus_night.toml` fetched 7.8 GB through
`GetManyAttributes` in 40 s, and ordinary users alone filled a gigabit link. The second miss in a directory fetched 256 KiB of its
small files, and each further miss 1 MiB. That suits `grep -r`, but not a user who opens a few files in each of many directories.

## Options

Only the last was built. The others were rejected by calculation.

| Option | Objection |
|---|---|
| No prefetch of siblings | A scan pays a round trip for each file |
| Only a used prefetch earns the next | A scan in another order than the listing's uses its prefetches late, and misses about a third of its files |
| Detect a scan by its rate of misses | A scan over a slow link has the rate of an interactive user |
| Detect a scan by overlapping misses | A slow server makes all misses overlap, so an overload would raise the demand |
| Detect a scan by the gap from one read's end to the next one's start; others earn by use | Chosen: for independent arrivals, short gaps are as rare at any latency |

`client/prefetch_budget.h` has the rule. On a congested server only use earns bytes, and a listing is prefetched after 16 misses
instead of 2. Read-ahead is unchanged, since a sequential reader uses it.

Three further changes remove calls. Every read of a release renews the lease. A lookup in a release returns its directory, whose
status was a call of its own. The reply that announces a release has its change list.

## Results

A tenth of the caching clients of `campus_night.toml`, at their usual rate, with its release. One run each: these are counts.

| | Before | Budget | Budget and fewer calls |
|---|--:|--:|--:|
| `lab` replies, MB (65 MB are read) | 759 | 204 | 193 |
| of which `GetManyAttributes` | 596 | 29 | 20 |
| `lab` calls | 49,889 | 49,628 | 42,965 |
| of which `RenewLease`, `GetVolumeInfo` and `ListChanges` | 4,066 | | 1,388 |
| `desktop` replies, MB | 41 | 23 | 23 |
| `desktop` calls | 9,953 | 11,012 | 11,053 |

`lab` sends 1.036 calls for each miss. The tool's definition changed with this: an operation that waits for a prefetch is now a miss,
where it was a hit with an extra call. The earlier 1.61 is therefore not comparable; the call counts are.

Scans lost nothing that a busy machine could show. In three alternating runs of `mount_workloads.py --scale 0.2`, `threads_read` took
2.9, 1.3 and 1.9 s before and 1.2, 1.4 and 0.9 s after. With a round trip of 2 ms, a cold read of 1,000 files took 3.1 s before and 3.0 s after.

## What remains

- A client with few misses still renews its leases every 5 s, and asks once for each volume's release. In `morning_peak_small.toml`,
  caching readers send 1.35 to 1.6 calls for each miss.
- A read of 4 KiB fetches its block of 64 KiB. That is most of the remaining bytes.
