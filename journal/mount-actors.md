# Why the fault campaign missed the mount's data loss

The campaign passed on 4ceb03b, which loses acknowledged data through a mount with no fault at all. Its mount actors used
Python's `open`. That calls `fstat`, which refreshes the kernel's size and pages, so every check repaired the state before it
looked at it. They also reopened a file for almost every step, never mapped one, and no outage lasted over 26 s.

## The actors

| Actor | Checks | Found in 4ceb03b |
|---|---|---|
| `DescriptorActor` | Threads on two mounts take turns at a file under `flock`, an open file description lock, a POSIX lock, or only a mutex. Each result of `lseek`, `fstat`, `pread`, `sendfile` and a mapping must equal a byte model, in 9 open modes | Without faults: 13 wrong results in 20 s, all after an `RWF_APPEND`. With moves and restarts: an old size from `lseek` and `sendfile` and `SIGBUS` inside the file, all under a lock; old bytes from `sendfile` |
| `AppendActor` | Each synced append appears once | 110 of 261 `RWF_APPEND` writes lost on write-only descriptors, 11 of 238 on read-write ones |
| `OpenRaceActor` | An open during a rename or unlink gets one whole, current version | `ESTALE` from `read` 4 times in one round, and once from `open` |
| `VolumeNameActor` | A path means the new volume once a rename or first release has returned | In one round, 13 writes to the wrong volume, 12 renames without `EXDEV`, and 4 of 4 writes after a first release |
| `JobActor`, `ExpiringJobActor` | No error on a held descriptor, and every accepted byte is stored | Dead descriptors and lost bytes after a 130 s outage, and after the first token expiry |

## What did not work at first

| Attempt | Result | Change |
|---|---|---|
| Every file gets every operation | 44 of 45 wrong results followed an `RWF_APPEND`. A file is abandoned at its first violation, so none lived long enough for a rarer one | Each file omits a random 40% of the operations. The next round with moves showed `SIGBUS` and old bytes |
| Each descriptor draws its own pause and mode | No old size from `lseek` under a lock in 6 rounds: both mounts must be fast at once | The pause and three modes belong to the file: 4 in the next 2 rounds with moves |
| Readers reopen the replaced file continuously | 2 `ESTALE` in 6 rounds. The file was nearly always open already, which is the case that worked | A reader waits until a removal begins: 5 in the next 3 rounds |

Mappings come from `mmap(2)` directly, because Python's module calls `fstat` and `dup`. The kernel copies to and from them, so a
failed page fault is an `EFAULT` that the actor can report, and a waiting one does not hold the GIL.

## Errors and waits

These actors accept no error by its number. `EIO` and `ENOSPC` need a disk fault on the server that the mount's log names. A lost
lock or removed file needs 14 s of faults, each extended by 5 s for the reconnect. No call may wait 30 s while no fault is active.
The last two rules accept a fault on any host, so they are weak where faults are dense. That is why `healthy_mounts` has none,
and `lost_callbacks` only short ones.

## What they found in the fixes

| Violation | Cause | Rounds |
|---|---|---|
| An `RWF_APPEND` overwrote another machine's data | After one plain write, the mount stopped testing for that flag until a callback ended, and a write-only file had none | 3 of 11 |
| `EIO` in a program that took no lock, after its machine was away for 22 s | The lock that a read-write open takes implicitly, for mappings, counted as the program's | 3 of 5 of `absent_mounts` |
| `EACCES` and `SIGBUS` on an open file while the token was expired | Only writes waited for a login | 1 of 8, because the job's reads usually waited behind its own writes. 2 of 3 once it also had an input file |

`absent_mounts` exists because a 20 s round of `mount_outages` cannot outlast a lock. No actor fills the callback table, or
checks a lock's owner across `fork`.

## Still open

- Once in about 25 rounds, as a server restarted, `sendfile` under `flock` missed the 12 bytes that the same read-write descriptor had
  just written with `RWF_APPEND`, before any `fsync`. The cause is unknown.
- With `O_WRONLY|O_DIRECT` added to `AppendActor`, 2 of 103 `RWF_APPEND` writes were lost. `docs/user/posix.md` excludes that case, and so does the actor.
