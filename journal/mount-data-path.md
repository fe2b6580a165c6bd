# Large files and large directories through a mount

Unless stated, figures are from alternating runs on six reserved cores of a heavily loaded machine, with a file of 1 GiB.
`docs/performance.md` has the results on an idle one.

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
