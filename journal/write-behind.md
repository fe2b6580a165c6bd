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

## Evidence

`write_behind_simulation_test.cc` runs three clients' real lease, log, overlay and local execution against the server's rules and hold table, with a model of the volume. It delays, drops and reorders
calls, cuts clients off and restarts the server. It detects each of five planted defects.

With `CELLFS_MOUNT_OPTIONS=--write-behind`, the existing tests of POSIX behavior, programs, locks, mappings, SQLite, quotas and outages pass, except one that counts calls.

## Speed

SPEED
