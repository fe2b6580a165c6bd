# Testing the mount under other kernels

All development ran on a recent kernel. On Debian 12's own, Linux 6.1, a direct write leaves the file's cached pages alone, and
with 4ceb03b LMDB kept 1 of 50 commits. Five of the 25 tests in `test_mount_page_cache.py` fail there on that commit.

`scripts/test_kernel.sh` boots the unpacked kernel package with the host's `/usr`, `/etc` and the repository as read-only 9p
shares. The guest therefore has every tool that the tests use, and there is no root image to build or keep in step, as
`tests/install` has to. The development machine has no nested virtualization, so QEMU emulates the CPU.

## Speed

One run each, with the host at a load average of 60 to 80 on 32 cores, so only the large differences mean anything.

| Guest | Start of a 7-server cell | `cellfs volume create` | 100 small files |
|---|---|---|---|
| 1 CPU | Over 120 s | | |
| 2 CPUs | 41 s | 2.9 s | 6.7 s |
| 4 CPUs | 21 s | 2.5 s | 6.3 s |
| 4 CPUs, `tsc=reliable` | 21 s | 2.6 s | 6.1 s |
| The same, without AES instructions | 21 s | 2.8 s | 6.5 s |
| 4 CPUs, `norandmaps` | 13 s | 1.3 s | 6.2 s |
| The same, with a periodic tick and no zeroing of allocations | 12 s | 1.1 s | 5.6 s |

I blamed the clock source first, and then emulated AES. Both were wrong: the guest already used the TSC. I also expected one CPU
to win, because it needs no emulated barriers, but the idle servers' timers alone fill it. What helped was that QEMU caches
translated code by virtual address, so address randomization made it translate each `cellfs` command again.

The stress tests make 50 changes in the guest instead of 300. `CELLFS_MOUNT_CHANGE_COUNT` overrides that. Tests with time limits
do not run there. Two workers on 4 CPUs once made a location server miss a deadline, so each worker gets 4.

## Tests that hung

Three tests started a process to end an outage while one of their threads waited in `write` or `fsync`, and they hung only on 6.1.
The child closes its inherited descriptors, and by my recollection of the source, that kernel's `fuse_flush` takes the inode lock
which the waiting call holds. I did not trace it. The tests now start no process at that point, and pass.

## Linux 5.15

It is untested. Debian 12's archive has only 6.1 and 6.12, and a search of conda-forge found no kernel. `CELLFS_KERNEL` accepts
a `.deb` file that holds the image and its modules.

## First results

The short form takes 70 s. The other tests ran in several guests, on successive commits, with a timeout of 300 s. Two exceeded it: the
large directory and the Python virtual environment. The script now allows an hour. `test_release_does_not_go_back_across_a_restore_and_a_remount`
fails in the guest, where its restarted copy never serves. It also stalls on the host if that server stays off 8 s longer.

## One guest for each file

The whole suite had never passed as one run. With 14 emulated CPUs on a host at a load average of 60, it did 23% in 13 minutes, with four failures. Now each test
file gets a guest with 2 CPUs, and cells have one location server unless a test asks for more. Three causes of failure remained:

- Two tests saw stale names, in repeated runs. I had chosen a periodic tick for its speed. FUSE's timeouts count ticks, and my explanation is that the busy host dropped them, so that
  entries outlived the daemon's clock. I did not measure the drift. Both tests pass without that option, and the daemon now also [notifies expired names](inode-lock.md#timers).
- The guest had no `/dev/pts`, which the console login needs.
- When seven guests shared 2.5 cores, servers stalled for seconds and first tests timed out. A guest needs about 0.7 of a core.

All 20 files then passed in one run of 25 minutes and 119 CPU minutes, on the code of d4d3581.
