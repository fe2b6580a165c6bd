# Large files and large directories through a mount

Unless stated, figures are from alternating runs on six reserved cores of a heavily loaded machine, with a file of 1 GiB.
`docs/internals/performance.md` at 7e9d264 has the results on an idle one.

## Roofline

The disk writes 1,400 MiB/s. In a profile of a sequential read, each MiB took the reading program 0.7 ms (mostly to fill
the page cache), the server's loop 0.6 ms and the mount's loop 1.0 ms. So one stream is limited to about 1,400 MiB/s in either
direction, and the mount's loop was the bottleneck in both.

## Writing

`memmove` had 27% of the loop's 1.2 ms for each MiB. Three copies were avoidable, and were removed together:

- The queue copied each write into its request, because reads need the data while it is in flight. It now owns the request.
- The kernel splits a 1 MiB write from an unaligned buffer in two. Merging them reallocated the first part.
- The memory cache copied every block of a file of which it could keep only the end.

Before: 584, 607 and 759 MiB/s. After: 756, 781 and 876. I had suspected the 16 MiB window for the poor result with a
2 ms round trip, but the same window gives 721 to 782 MiB/s there. That result came from a file of 30 MiB. A file of 102 MiB is still
written at only 470 MiB/s and read at 377; that was not profiled.

## Reading

| Change | Before, MiB/s | After, MiB/s | Kept |
|---|---|---|---|
| The disk cache writes a reply's blocks in one batch, and skips a file that would evict half of it | 683, 741, 974 | 789, 801, 1,046 | Yes |
| Kernel read-ahead of 1 MiB instead of 128 KiB (600 MiB) | 1,003, 1,046, 1,154 | 945, 1,035, 1,058 | No. It was my first guess, and needs root |
| Two threads copy large replies into the kernel | 649, 700, 834 | 844, 849, 1,001 | Yes |
| Direct I/O for large files instead | 649, 700, 834 | 921, 1,007, 1,017 | No: shared mappings would fail, and rereads would be slow |

The last two are in `alternatives/mount-read-variants.patch`.

## Workloads that the mount was not tuned to

`bench/mount_workloads.py` showed one clear loss: random reads and writes of 4 KiB took 1.25 s, against 0.74 s on GlusterFS.
Each read fetched a block of 64 KiB, of a file too large to stay cached. Such a read now fetches only its own bytes. With a
file of 512 MiB, a cold read fell from 522–705 to 386–495 µs, and a mixed operation from 256–409 to 220–286 µs. On the idle machine
the mixed phase still takes twice as long as on GlusterFS. My untested guess is that GlusterFS reads the pages that writing the file left
in the kernel, which our write-only descriptors bypass.

A directory of 300,000 small files showed larger ones. One run each:

| Operation | Cause | Before | After |
|---|---|--:|--:|
| Listing the names after some lookups | A lookup from before the listing counted as a sign of `ls -l`, so every status was fetched | 4.7 s | 0.8 s |
| Reading a random file | Each miss searched the listing and fetched 256 siblings | 1.8 ms | 0.4 ms |
| `du` | It looks names up in inode order after listing them, one call each. The first defect had hidden this | 14.1 s | 8.9 s |

The mount is now mostly idle during `du`: entries expire after 1 s, so each name costs an upcall.

## A short transfer with a 2 ms round trip

I suspected too few bytes in flight. Credits and the windows were not the limit: `ss` showed the sender limited by the application, and
1 GiB ran at 610 to 780 MiB/s. Profiles and a trace of bytes per 10 ms showed costs that 102 MiB cannot amortize:

- **New memory.** Both directions filled 64 MiB of the memory cache, and page faults are expensive on a virtual machine.
- **The receive window** stayed at one segment of 64 KiB per round trip for up to 330 ms, in four of six transfers. The delay
  device's MTU is half of the default buffer. `SO_RCVLOWAT` grows the buffer and, unlike `SO_RCVBUF`, keeps autotuning.
- **The kernel's read-ahead** was too short for the reader and the mount's loop to overlap.

An idle machine, a new cell for each run, medians and ranges of nine alternating runs, in MiB/s:

| Variant | Write | Read | Kept |
|---|---|---|---|
| Before | 338 (227–422) | 372 (337–422) | |
| 1. A receive buffer of 1 MiB for large frames | 363 (334–416) | 405 (347–435) | Yes |
| 2. A sequential read evicts behind itself, and a write caches at most 16 MiB | 383 (257–469) | 446 (401–479) | Yes |
| 1 and 2 | 428 (392–510) | 442 (389–477) | |
| And a receive buffer of 4 MiB | 409 (385–651) | 451 (375–494) | No |
| And windows of 8 MiB instead of 16 | 409 (379–594) | 439 (394–507) | No |
| And no reply threads | 398 (371–584) | 454 (414–487) | No |
| And a disk cache of 1 MiB | 438 (382–664) | 511 (497–551) | No: large programs would not survive a reboot |
| **And a kernel read-ahead of 2 MiB** | 473 (393–583) | 650 (585–710) | Yes, where root starts the mount |

The last two cannot affect writing, so that column shows the noise. Huge pages for the heap were slower in two of three runs on a loaded machine.

Two costs. A file of 16 to 64 MiB that was just written is now read back from the server. And a page fault reads 2 MiB: 20 random faults
in 256 MiB took 0.19 s instead of 0.08, while 2,000 took 1.2 s instead of 4.7 (three runs, loaded machine). `read_ahead_size` sets that.

Not built: reading a WRITE from the device straight into its request, which the profile puts at under 10%; and a thread that calls
`readahead` on the daemon's own mount, which needs no root but hides the reader's position from the daemon.

## Mixed random I/O

The guess above was right: `fincore` showed all 256 MiB cached on GlusterFS after writing the file. With those pages dropped it takes 1.29 s, and
cellfs 0.83. Writing through the page cache would close that case, but filling it costs about 0.7 ms for each MiB of every sequential write. Not built.

The same check found a real defect: cellfs lost the pages of a file that it *had* read, at the first read after a write.
Time of 2,500 reads between 2,500 writes, two runs each on a loaded machine:

| Step | Remaining cause | Seconds |
|---|---|--:|
| Before | With `AUTO_INVAL_DATA`, the kernel drops all pages when GETATTR shows a new time, even after its own write | 0.46, 0.43 |
| A read's GETATTR keeps the old time while the file is being written | The daemon still purged, when a status overtook the reply to its own write | 0.44, 0.54 |
| It waits for its writes before it purges, and accepts their replies in any order | The reply to a write that shares a commit with the next one has no callback, and ended the client's | 0.30, 0.29 |
| A mutation keeps an unbroken callback, as rule 5 of the protocol allows | | 0.06, 0.08 |

`stat`, a lookup, or a read over 1 s after the last write still shows the new time and drops the pages.
