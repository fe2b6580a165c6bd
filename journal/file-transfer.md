# Copying files without a mount

## Problem

One stream should read at 1 GiB/s and write at 700 MiB/s, trees of small files must be fast, and every file must
appear whole. All figures here are from a shared machine.

## Design

A small file is one call that creates or replaces it with its data and attributes, and 128 are in flight so that they
share syncs. Downloads get small files inside the directory listing. A large file has 12 calls of 1 MiB in flight, with
local I/O on other threads. With 16, the server refused 2% of the calls for exceeding the user's memory share.

## Measurements

The first version read at 430 MiB/s. The client's profile showed page faults: glibc gave each freed 1 MiB buffer back
to the kernel. After the transport's cipher had been replaced, raising glibc's mmap and trim thresholds alone gave,
for 1 GiB, run alternately:

| Seconds | Default | Raised |
|---|---|---|
| `get` to `/dev/null` | 1.10, 1.14, 0.95 | 0.85, 0.90, 0.64 |
| `put` from tmpfs, 16 calls in flight | 1.47, 1.52 | 1.39, 1.62 |

Three later runs of `bench/file_transfer.py`, at a load average of about 70 on 32 cores:

| | put | get to `/dev/null` | get to a file |
|---|---|---|---|
| 1 GiB, MiB/s | 523, 442, 436 | 894, 1,081, 1,055 | 609, 582, 674 |
| 20,000 small files, files/s | 18,200, 18,300, 16,000 | | 30,700, 11,700, 11,000 |

The write target is missed in these runs, and nothing here separates the machine's load from the smaller window.
Not tried: `put` zero-fills each buffer and reads one chunk at a time, and `get` writes one chunk at a time.
