# Write-behind

**Problem.** `tar`, `rsync` and `git` make one change at a time, and each waits for a commit: 2.3 to 6.8 calls for a file. CephFS answers before it has stored anything, and was
twice as fast at `tar` and `rsync`. An unsafe prototype that never waited was 5 times faster on loopback and 29 times at 2 ms. [Serial changes](serial-mutations.md) and the study of the
mount rejected that as a default, because a client's crash would lose changes that have returned.

**Decision.** An option, with the contract of a local disk, under a lease on the whole volume. `docs/internals/write-behind.md` has the protocol.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Where local changes live | Pinned entries of the memory cache; a layer in the mount; an overlay inside `Client` | The overlay. The cache keeps its one meaning, the server's state, so prefetching and the disk cache need no change. The mount gets a reply as from a fast server, so locks, mappings and the kernel's sizes work as before |
| Inode numbers | Temporary ones with a translation; predicting the server's counter; a reserved range | The range. A translation would reach every table of the mount. After a loss, a predicted number would pass to another client's file while the kernel still has it |
| Versions and times | The server's, with a jump at the reply; a range of versions reserved at the grant; the client's stamp | The stamp. A jump would change `mtime` under `git` and `make`, and purge pages. With a range, each direct mutation would end the lease. If the server has changed an inode itself, it uses the volume's version |
| Unit of commit | Pipelined single calls; one transaction for a batch | The batch, which runs the existing `execute_call` of each change, and reuses request IDs, permits, parking and mirroring |
| Order | One batch in flight; a counter in the lease's record | The counter. One batch of 1 MiB would allow 50 MiB/s at 20 ms |
| `write` | The file's queue, as before; the log, before it returns | The log. With the queue's 100 ms, a later `mkdir` would overtake a write, and the volume would hold no prefix |
| What is local | Everything, with a copy of the server's rules; only what is certain | Only what is certain. A wrong guess loses the whole backlog, and a direct call costs two round trips |
| How a read finds the lease | A lookup of the record; a table in memory; a flag in the metadata | The flag, mirrored in an atomic beside `is_removed`. Storage sets it whenever the record is written, so it follows a move and a standby without further code |
| An expired lease | Any call ends it; only a mutation does | Only a mutation. A read has no transaction, and a laptop that was merely read during its outage loses nothing |
| Two holders that wait for each other | The cycle search of file leases; no wait at all | No wait. A return depends only on its own batches. Files that others have locked are direct, and the return does not wait for direct calls |
| A lowered quota | Refuse the backlog; recall first; exempt it | Exempt it, within twice the backlog's bound. The change of settings comes from the location database, which must not wait for a client |
| A revoked user | Honor the grant's rights; check again | Check again. A revocation must not wait, and the data goes to `failed-writes` |
| Releases and named snapshots | Recall in the clone; recall in the command | In the command, so that no claim is held while a laptop is asleep (F3) |
| Several users on one machine | | Each has a mount and a session, and so is another client. `--shared` has one token |

**The cache at the grant.** Another client's change can commit just before the grant, while its invalidation is still on its way. A creation of the same name would then pass the
local check and be refused. Dropping the cache at each grant would cost a revalidation after every pause of 2 s. So the grant names the last version that another session may have
written, and the client revalidates only when that has changed.

## Shared use

One mount created and removed a file every 2 ms for 12 s. A second listed the directory and read a file at the given interval. Loopback, on a loaded machine, so only the stalls count.

| Reader's interval | Without the option: longest change | First design | With the refusal |
|---|--:|--:|--:|
| 50 ms | 0.09 s | 3.1 s | 0.03 s |
| 0.5 s | 0.04 s | 2.1 s | 0.03 s |
| 3 s | 0.06 s | 1.1 s | 0.09 s |

The first design had only a backoff in the client. We had counted the cost of a recall, and overlooked that of a grant: a mount confirms the end of all its callbacks only once its
kernel's entries have expired, up to 1 s after its last lookup. The server now refuses during that second, which also spares an active reader its cache. The reader's longest call was 0.04 s.

`FUSE_NOTIFY_INC_EPOCH` or an invalidation of each entry would shorten that second. An invalidated directory breaks `getcwd` in it, so neither was tried.

A mount with an open file, or a working directory below the root, fetches a new callback as soon as it loses one. So it counts as a user even if no program runs, and for 2 to 3 s
after the process has left.

## Wrong guesses

- **A batch could break the callback on the whole volume, since nobody else has any.** An idle mount answers `QueryOpenFiles` once a second during `rm -rf`, and each answer registers that callback
  again. It would have emptied its kernel's cache each time. A batch now breaks the callbacks of its inodes.
- **`GetVolumeInfo` always concerns the live volume.** Clients also use it to confirm a name and to find `NAME.backup`. So a read of last night's snapshot waited 20 s for a cut-off laptop.
- **An overdraft of 16 MiB covers the client's estimate.** A removed file counts as free until a mount reports it open, so the estimate can be wrong by the whole quota.
- **A write can always wait for the log.** Without a valid token it then waited for the next login, where it had been buffered. An existing test showed that, when the mount's tests ran with the option.
- **The simulation passed at its first run,** as that of the file lease had. All of the above are outside its state machines.

## What the independent test found

Its record of 214,000 changes under 48 random faults had no violation. It found these by reading, and by forcing them.

| Finding | Change |
|---|---|
| [A loss was reported only to the first caller](bugs/lost-backlog-is-reported-once.md) | Each handle counts what it has reported |
| [256 small truncations made a commit of over 8 MiB](bugs/large-batch-drops-standby.md), which put the standby out of sync | The server applies a prefix of a batch |
| `fsync` waited only for its own volume, but a program can keep a marker in one and its data in another | It waits for all. A dead server delays it only while that has a backlog |
| Reads did not store an expiry, so each restart or move made them wait 20 s for a dead holder again | A sweep stores it |
| The first limit of 8 MiB needs a minute at 1 Mbit/s, and another user's command timed out | It starts at 512 KiB for each lease |
| A holder that renews and never returns the lease blocked even its volume's owner | Renewals end 40 s after a recall. 20 s would have been kinder to readers, but would lose the backlog of a throttled holder |
| A move or a failover to a 0.6 server loses the backlog, which is saved | An upgrade step. No server knows the version of a future target |

## Evidence

`write_behind_simulation_test.cc` runs three clients' real lease, log, overlay and local execution against the server's rules and hold table, with a model of the volume. It delays, drops and reorders
calls, cuts clients off and restarts the server. It detects each of five planted defects.

With `CELLFS_MOUNT_OPTIONS=--write-behind`, the existing tests of POSIX behavior, programs, locks, mappings, SQLite, quotas and outages pass, except one that counts calls. pjdfstest was not run.

## Speed

Seconds, three runs each, with the study's comparison of users' tasks. The inputs at 20 ms are a tenth of those at 1 ms. cellfs had 14 CPUs to itself, and a disk that other work
shared. The peers ran on loaded CPUs, alternating with earlier builds, and the table has the best peer's best of six runs (three for MooseFS).

| Task | 1 ms | Best peer | 20 ms | Best peer |
|---|---|---|---|---|
| `tar x` | 0.45, 0.48, 3.05 | 4.33 | 0.33, 0.32, 0.33 | 4.73 |
| `rsync -a` | 0.82, 0.78, 1.54 | 10.9 | 0.17, 0.18, 0.19 | 11.6 |
| `rm -rf` | 0.11, 0.10, 0.13 | 3.36 (MooseFS) | 0.03, 0.03, 0.06 | 6.39 (MooseFS) |
| `git clone`, alone | 1.43, 1.56, 2.76 | 6.78 | 0.45, 0.43, 0.42 | 8.09 |
| `git clone`, directly after a second mount has read the volume | 1.71, 1.68, 2.61 | | 1.33, 1.61, 1.37 | |
| micromamba, alone | 0.96, 1.52, 1.50 | 14.3 | 0.76, 0.86, 0.80 | 7.43 |
| micromamba, directly after `git` has run on a second mount | 2.27, 2.55, 4.73 | | 2.62, 2.61, 2.50 | |

The aim was 3 times the best peer at 1 ms, and 10 times at 20 ms. The medians meet it, except at 20 ms for micromamba (9.3 times), and for both tasks after another mount's use (5.9 and 2.8 times).
The third run at 1 ms was slower in every task, and we did not find out why.

- **After another mount's use,** changes are direct for 1 s, or for as long as that mount watches a former working directory. See above.
- **micromamba** takes three locks. Each lock and each unlock drains the backlog and then makes its own call, which is twelve round trips. Logging locks in the batch would save about nine.
- **The backlog's first limit** of 512 KiB probably costs `tar` several round trips at 20 ms: it took 0.08 to 0.12 s with 8 MiB.

Other trees, 1,716 of Boost's headers at 1 ms and 145 of Python's files at 20 ms, alternated with CephFS on loaded CPUs. That build still had the limit of 8 MiB, and made `tar` wait 1 s
for a second mount that had only asked for the root. Ratios of the medians:

| | `tar x` | `rsync -a` | `rm -rf` | `git clone`, after a second mount's use |
|---|--:|--:|--:|--:|
| 1 ms | 3.1 | 6.9 | 29 | 3.5 |
| 20 ms | 3.8 | 53 | over 200 | 5.4 |

Four mounts of one user extracted and removed trees while another user changed times. That user's p99 was 16 to 25 ms with the option, 21 to 23 without it, and 17 on an idle server. So the
shared disk decided it, and the effect on the overload figures is not measured.
