# Appends that the kernel does not announce

**Problem.** With `O_DIRECT`, two mounts lost 2 of 103 synced `RWF_APPEND` writes, and the manual listed five more gaps. Once, during a
restart, `sendfile` also missed an append that its own descriptor had just made.

## The missed append

A file's size was the larger of the server's and the end of the queued writes, and that end ignored appends. So a size probe after a lost
callback *lowered* the kernel's size to before a queued append. No restart is needed: a remote extension shows it too. The simulation has no
appends, so it could not find this.

The size now counts them. An unsent append follows the newest stored size. One in flight may be part of that size already, so it counts from the
size at which it was sent. The result is a lower bound, which a READ and the append's reply both raise. Draining the appends before each probe
was rejected by reasoning: a steady appender would postpone the probe until the lease ended.

## What FUSE allows

In Linux 6.1.197, `fuse_write_flags` sends the descriptor's flags and the two sync flags, never `IOCB_APPEND`. `generic_write_checks` has replaced the
offset with `i_size` by then. So an append and a `pwrite` at the end are the same request.

| Design | Verdict |
|---|---|
| Keep `i_size` at 2^51, so that the offset shows an append | `stat` and `lseek` need the true size in the same field |
| Correct the size, and make the kernel repeat the write | It repeats no WRITE |
| Treat every write at the end as an append | Moves the data of programs that fill one file from several machines |
| Refuse a write at the end if the server's size differs | Refuses those programs |
| Refuse it only if its bytes hold data | Needs no `/proc`. But alone, it fails every racing append, and plain writes that POSIX allows |
| **Read `/proc/TID/syscall`, and use the previous row where that has no answer** | Atomic for `pwritev2`; atomic or refused for `io_uring`, AIO and untraceable callers |

`/proc` is now read for every write at the end, not only a descriptor's first. Keeping the file open makes that one system call. In four alternating
runs at a load average of 80, the median 100-byte write took 23 to 38 µs before and 27 to 37 after, so the cost is below that noise.
`O_DIRECT` had been excluded because an asynchronous caller never sleeps. The daemon now waits for such a caller only at the end of the file.

The kernel splits a cached write after a first page that it has not read. Such a first part now stays in the queue until its second part, another
request of its thread, or 1 s. Reading the length from the caller's memory would need a second tracing interface. These writes skip the early quota check.

## What remained

[A later design](inode-lock.md) addresses each of these.

- An unknown caller's descriptor with `O_TRUNC` is not checked. Otherwise, where tracing is restricted, two machines that run `echo > file` together would get `EIO`.
- An unknown caller that is preempted between reading `i_size` and queuing its WRITE, for a whole size update, looks like a deliberate overwrite.
- A caller that is preempted for over 1 s between the two parts of a cached append can have another append between them.
- With an `O_APPEND` descriptor and no callback, `sendfile` at the old end returns 0. It sends a request only below `i_size`, and an append sets its
  descriptor's position from `i_size` before the daemon hears of it. So one of the two must be wrong. A false position can end up in a program's index,
  while a false end of file is corrected by the next call after the outage.
  A `sendfile` that starts below the old end waits, and its READ raises the size before the reply. On Linux 7.3 that call still returns only
  the old length, contrary to my expectation, and the next call returns the rest. The fault campaign accepts this short count, but only on a host that has opened the file with `O_APPEND`.
- `lseek` can return 2^51 if its thread is preempted for 400 ms. It holds the inode's lock meanwhile, so the daemon could wait for that lock instead of
  400 ms. But the next `lseek` would hold it for the whole outage, and the watchdog cannot look a file up. Not built.

## With direct I/O

[Direct I/O](direct-io.md) removed the held parts and the inode lock. Its prototype also dropped this check, and 12 tests then showed `RWF_APPEND` overwriting another machine's
appends. Two NFS 4.2 mounts kept 115 of 200 such records, but it had been safe here, so the check of the flags stays. It keeps no state about the call.

- **When it runs.** `KernelSize` bounds the sizes that the kernel can have had since the last request under the inode's lock. A write below them is an overwrite, and one with
  `O_APPEND` at the expected size is an append. Neither reads `/proc`. A write at the end without `O_APPEND` does. Checking only after a conflict is impossible: the caller has returned by then.
- **AIO with `O_DIRECT`** sends its parts at once and may not wait, so such writes enter the queue in turn, and prove less about former sizes. Without `FUSE_ASYNC_DIO` every write would
  wait under the lock, which is simpler. But random reads at a queue depth of 16 then fell from 67,000 to 27,000 a second on loopback.
- **A former size.** Nothing shows any more when a thread that has read the old size has sent its request. An unknown caller's write there is either an overwrite of another machine's extension, or such an append.

| Treatment of that write | Verdict |
|---|---|
| An overwrite | Silent loss if the appender is preempted or takes a page fault. A test forces it with a buffer in a frozen mount |
| Refused in the background, like a write at the end | Safe, but the descriptor is dead after an ordinary overwrite. With Yama's `ptrace_scope=1`, every caller is unknown |
| Decided by the thread's last request | Exact, but needs a table of threads, and still refuses a blind overwrite |
| **Sent at once, and `EINTR` if it would replace data** | The repetition has the current size, so it is right either way. A lock acquired after the extension settles it without that |

With `O_DIRECT`, `fuse_direct_IO` answers a failed extending write by truncating the file to the kernel's size, which could remove other machines' appends. So that write is refused in the background.
