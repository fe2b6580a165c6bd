# Cold scans and cold starts of programs

**Problem.** At a round trip of 20 ms, `import numpy, scipy, pandas` from a release took 20 s and 919 nearly serial calls. With all its data in the disk cache it still took
8.5 s and 345 calls, because that cache had no metadata. A scan paid one round trip for each directory. [The client](../docs/internals/client.md#caches) has the resulting rules.

## Results

Against 5ce6782, in seconds, three alternating runs on a shared machine. The first run of the new version met a load that made even its warm import take 6 s; it is in parentheses.

| At 20 ms | 5ce6782 | Now |
|---|---|---|
| The import from a release, first run | 23.6, 20.8, 21.9 | (19.1), 8.3, 7.6 |
| The same on a new mount with the earlier disk cache | 9.6, 9.1, 8.5 | (7.1), 2.4, 2.2 |
| The import from a read-write volume, first run | 22.4, 20.4, 20.6 | (31.9), 10.3, 9.9 |
| `find`, 27 directories | 0.59, 0.58, 0.60 | (0.17), 0.13, 0.12 |
| `du` | 0.60, 0.58, 0.61 | (0.18), 0.12, 0.12 |
| `ls -lR` | 0.59, 0.57, 0.59 | (0.12), 0.11, 0.10 |
| `grep -r` | 1.59, 1.54, 1.55 | (1.04), 0.77, 0.71 |
| Not tuned to: `du` of Boost's headers | 27.9, 27.4, 27.0 | (2.1), 0.76, 0.80 |
| Preprocessing Boost.Asio, first run | 9.6, 9.1, 9.0 | (10.7), 4.1, 4.6 |
| The same on a new mount | 5.3, 4.8, 4.6 | (5.6), 1.2, 1.1 |
| Five Perl modules, first run | 4.3, 3.9, 3.9 | (7.3), 2.4, 2.5 |
| The same on a new mount | 2.4, 2.1, 2.1 | (3.3), 0.61, 0.90 |

At 1 ms, with 164 directories and busy CPUs, the medians of `find`, `du` and `ls -lR` went from 0.57, 0.52 and 0.49 to 0.10, 0.15 and 0.17. With 27 directories and a quieter machine, one run gave 3.1 to 3.2 times for each.
A program that uses a few files in each of many directories, like Perl, still pays about one round trip for each directory at its first run.

On shaped links at 20 ms, against 0.6.0, one run each: at 100 Mbit/s the import took 25 s instead of 36. At 10 Mbit/s, Perl took 8.4 instead of 9.6, and Asio 20.7 instead of 21.1.
A tenth of the caching clients of `campus_night.toml` made the same calls as before: `lab` 36,935 against 36,942, and `desktop` about 2% more. Their arrivals are independent, so they form no bursts.

## Steps

Single runs at 20 ms, from a trace of the client's calls.

| Step | Effect |
|---|---|
| Subtrees in `ListDirectory`, and calls ahead of a scan | `find` of 164 directories: 167 calls and 3.5 s, then 21 and 0.21 s |
| Listing and siblings at the first miss of a burst | First import: 20.7 s, then 9.3 to 10.2. 116 calls for metadata remained, and most libraries took two round trips |
| A search at each listing with unlisted subdirectories, four times the credit in releases, and the rest of a file after its header | 7.0 s, with 52 calls for metadata |
| The history alone, in a read-write volume | Second import: 345 calls and 8.7 s, then 88 and 2.4 s |
| The history and stored listings, in a release | 28 calls, and 1.7 to 2.4 s, of which about 1 s is CPU time |

## Decisions

| Question | Chosen | Rejected, by reasoning unless stated |
|---|---|---|
| Who walks the tree? | The server fills one reply breadth first, and the client sends up to 8 such calls | The client alone needs a round trip for each level and a call for each directory. It remains the behavior with a server of 0.6, which ignores the new fields |
| How is a scan's queue kept? | Not at all: the client searches its cache from the scan's position | A queue goes stale when the program skips a subtree, and breadth first spends the credit far from the program |
| What identifies a program? | Nothing. Every 16th first use stores its successors | The executable and its arguments need `/proc`, and all Python scripts would overwrite one record |
| What does the history name? | Inodes | Paths would survive a release that replaces every file, but need serial lookups |
| When is a stored listing valid? | For one release number, user and identity digest | Keys by directory version would survive releases, but the children's attributes and rights change without it |
| Does a read wait for its siblings? | Only up to 64 KiB | In 0.6.0 it shared a call of up to 1 MiB, which takes 0.8 s at 10 Mbit/s |

The identity digest did not cover ownership of the volume, which gives the right to list. It does now. A late reply could also restore an older digest, which was harmless while it only
emptied the memory cache. It would have selected stored rights, so the call that started last now decides.

**Callbacks.** A scan that stops early leaves callbacks on at most its remaining credit: 1,024 entries and twice what it used. Each costs a writer one round trip, until the idle mount surrenders
after 64. Lookups bring descendants only in releases and snapshots. `find -maxdepth 2` of Boost made 11 calls instead of 5, in the same time. The delay of writers was not measured.

## Streams

Read-ahead needed no change. With the sole user's link window, one stream of 256 MiB took 1.22 to 1.32 s at 20 ms, and six 1.41 to 1.47. One run of CephFS took 2.33 and 2.61.

At 1 ms, six streams of 42 MiB take 0.57 s against 0.33 on 5ce6782, and 0.6.0 is as slow. Since [direct I/O](cached-direct-reads.md) the memory cache retains files of under 64 MiB, and page faults were 22% of the daemon's samples.
glibc's `hugetlb` tunable gave 0.31 to 0.37 s. [Advice from the daemon itself](alternatives/huge-heap-pages.patch) covered 70% of the heap, and gained from nothing to 25% on a busy machine. That was too uncertain
to accept direct compaction on the event loop.

## Warm reads are at FUSE's floor

A warm `grep -r` of 1,672 files took 195 ms against 122, and the import 611 against 562: medians of nine runs on one mount each. So `grep` still misses its limit of 1.5 times.

Direct I/O adds 3,473 READs and 1,672 FLUSHes to that `grep`. An `ioctl`, which libfuse refuses without calling the mount, takes 10.9 µs, a FLUSH 9.9 and a READ 15 to 18. So even empty requests would cost
about 54 of the 73 ms. The daemon spends over half of its time polling for the caller to wake up. The kernel sends the READ that finds the end of the file,
and only FLUSH releases `fcntl` locks. FUSE over `io_uring` would keep both sides on one CPU, but needs Linux 6.14 and a module parameter. It was not tried.
