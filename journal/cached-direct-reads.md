# Cached reads with direct I/O

With [direct I/O](direct-io.md), the daemon answers every `read` of a read-write volume. The targets against 0.4.1 were a warm Python import within 10%, and no everyday task over 1.5 times as long.
**Both are missed:** the import takes 14% longer, a warm `grep -r` 2.1 times as long, and `git checkout` 1.75 times. Releases still use the page cache.

## Each change alone

`bench/mount_cached_reads.py`, on four cores of a busy machine, over loopback with the cell in tmpfs. Three alternating runs, in µs.

| Version | Cached small file | Cached 1 MiB, sequential | Uncached 1 MiB |
|---|---|---|---|
| 0.4.1 | 14, 15, 16 | 195, 204, 213 | 1,479, 1,488, 1,609 |
| Direct I/O | 43, 44, 46 | 452, 468, 536 | 1,311, 1,425, 1,468 |
| **Kept:** the memory cache retains a sequentially read file that fits | 41, 43, 45 | 275, 282, 294 | 1,503, 1,618, 1,851 |
| Rejected: that, and large replies written by another thread | | 389, 390, 427 | |
| Rejected: that, and no FLUSH for read-only descriptors | 35, 37, 45 | | |

- Retention costs uncached reads about 14%. The thread gained 12% with six readers, but cost a single reader 38%. Only FLUSH releases a process's `fcntl` locks when it closes a read-only descriptor.
- Read-ahead now starts at the current read. Before, an unaligned read of 1 MiB missed the disk cache, and a remount fetched 1,053,426 bytes again.
- Without `FUSE_CAP_ASYNC_DIO`, fio's reads at depth 16 fell from 67,000 to 27,000 a second, so that flag stays.
- A cached `pread` of 4 KiB took 11.5 to 13 µs in every direct version, against 1.1.

The daemon's handlers take a few percent of a profile, and its loop already polls. The rest is FUSE's round trips: a small file waited only for OPEN, and now also waits for each READ and for FLUSH.

## Everyday tasks

An otherwise idle EPYC virtual machine, with four cores for the server and six for the mounts and programs, over loopback with the cell in tmpfs. Median and range of three alternating runs.
Without network and disk latency, this is the worst case for the ratios.

| | 0.4.1 | Direct I/O | Ratio |
|---|---|---|--:|
| Cached small file, µs | 29 (28 to 42) | 98 (97 to 113) | 3.3 |
| Cached `pread` of 4 KiB, µs | 1.7 (1.7 to 1.8) | 22 (21 to 22) | 13 |
| Cached 1 MiB, sequential, µs | 586 (572 to 603) | 530 (371 to 689) | 0.90 |
| Import of numpy, scipy and pandas, warm, ms | 503 (451 to 582) | 572 (556 to 625) | 1.14 |
| The same, cold | 988 (958 to 1,168) | 1,143 (998 to 1,216) | 1.16 |
| `grep -r`, warm | 44 (37 to 48) | 91 (75 to 108) | 2.1 |
| The same, cold | 124 (108 to 124) | 177 (175 to 188) | 1.43 |
| `git checkout` | 138 (133 to 165) | 242 (210 to 253) | 1.75 |
| Data loader | 1,892 (1,793 to 1,930) | 2,256 (2,237 to 2,333) | 1.19 |

The ranges of the imports overlap, so their ratios are uncertain. Of the other 31 figures, six writers of large files are 14% faster. The rest have overlapping ranges and ratios of 0.85 to 1.39: among them untar, rsync, `git clone`, make, venv, SQLite and fio.
