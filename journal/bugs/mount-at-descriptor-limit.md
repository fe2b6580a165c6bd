# A daemon at its descriptor limit gave `EIO` and lost data

An independent test found the `EIO`. A search for every place in which the daemon opens a file found the rest.

| At `RLIMIT_NOFILE` | The daemon could not |
|---|---|
| The first read of a release gave `EIO` | Record the release in its cache directory |
| An append with `RWF_APPEND` gave `EIO` | Read the caller's system call in `/proc` |
| A refused write was lost | Create its file in `failed-writes` |
| `..` did not follow a remote move | Open directories of its own mount |

**Fix.** The limit applies to each descriptor table. After `EMFILE`, these operations are repeated on a thread with an empty one, as is every `read_file`, which includes that of the token.

**Rejected.** Waiting for a free descriptor: the daemon's own connections may hold them all for good. Spare descriptors: another thread can take one that was just closed.

**Unchanged.** A call that needs a new connection waits as in an outage, and the disk cache stores nothing. `ENFILE`, the limit of the whole machine, still fails these operations.

**Cost.** At the limit, each such operation starts a thread. Each step of a directory's relocation opens four more descriptors.

**Test.** `test_mount_descriptor_limit.py`.
