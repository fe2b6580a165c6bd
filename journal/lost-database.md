# Jobs that outlast the location database

`test_root_volume_outlasts_the_loss_of_the_database[moved]` failed once in CI: a job never ended. The move had left `file-0` without a volume. If it registered
first with the newly initialized database, that took the cell for a new one and started a job to create `root.cell`. `file-0` never saw the job, because its
poll waited for the lost database's index. The order of two 5 s timers decided the test.

The cause is more general: between `--initialize` and the import, a file server could not tell the new database from the lost one. Reading each job's steps
with that in mind found four worse cases. Each failed at its first run on a3617b3.

| Case | Result before | Now |
|---|---|---|
| The empty server registers first | A job that never ends, and blocks `restore-cell` | Its registration names another database, so no root is created |
| The same, after that server restarted | An empty root, and then the backup, replaced the surviving root | The imported entry accepts a survivor on any other store |
| A move, release or restore ends after the loss | "No such job" was taken for "no such volume". The server took the volume offline and renamed it `replaced.N`, with an ID that another volume could have | Reports carry the database's ID. Only the poll, and the reply to an accepted completion, can remove an entry |
| The new database's index passes the lost one's | Servers followed it from the middle | They ignore it until the import |
| The volume moved to the server of its read-only copy after the backup | The entry named that server, so it disowned the volume instead of offering it | One rule, `accepts_surviving_copy`, for servers and database |

## Options

| Option | Verdict |
|---|---|
| Report the highest volume ID that a server has ever held | Fixes the test, and only that |
| Refuse reports from a server whose index is ahead | No new state, but 60 commands defeat it in a young cell |
| A state "awaiting import", entered when such a server registers | Clear errors for the operator. But after `location vouch` a server is ahead too, and that cell must not stop |
| A random database ID | Chosen. Members are initialized separately, so the first logged command carries it. Logs of 0.1.0 have none, and replay unchanged |

`restore-cell` now also waits until the survivors are adopted. Before, a read right after it could reach the server that the backup named.

`location vouch` can lower the index under the same ID. File servers then missed every job up to their old index, and new users got the IDs, and so the rights,
of lost ones. The member now commits `SkipLostNumbers`, which advances the counters as an import does. It reports itself ready only after that.

## Still open

- A move whose source has handed off, but has not told the target when the import arrives or both restart, leaves no online copy. `restore-cell` then restores
  the backup. The window is one call long, unless the target is down.
- A volume whose creation or move `location vouch` has lost keeps its copy, but gets no entry for it.
