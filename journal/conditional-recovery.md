# Recovery commands check their precondition where they commit

## Problem

In 4ceb03b, every recovery command chose its volumes once and then acted unconditionally. `restore-cell` rolled a
healthy cell back and exited with 0. A paused `restore-server --to` reverted a volume that had been restored and
written meanwhile. After an interruption it skipped the volumes in progress, because starting a job had already
assigned them to the target.

## Every command that replaces or deletes data

| Command | What could change after the choice | Guard |
|---|---|---|
| `restore-server`, `restore-cell` | Restored, renamed, or back online with its disk | By ID; `expected_incarnation` in the database; `requires_lost` on the file server, at the start and at the commit |
| `restore-cell`, the import | The cell is not new, or is already restored | Refused, or only adds unknown records |
| `promote` | Back online | As `restore-server` |
| `backup restore`, `volume restore`, `accept-loss` | Restored by another run | `expected_incarnation`. The operator named the volume, and a restore keeps what it replaces |
| `import-afs` | Written or created after its check; it discards what it replaces | The version is compared under the claim |
| `purge` | Undeleted | `requires_removed` |
| `rollback` without a number | Released again while it waited for its turn | `expected_release` |
| `backup run` | | `nightly-DATE` never moves; retention keeps the nightly dump |
| `prune` | A backup built on an expired dump | Already decided under the exclusive lock |
| `check run` | | Already substitutes only data with the stored checksum |

## Options

- **The entry's generation as the only condition.** Rejected by reading: replica reports raise it, so commands would
  fail at random, and a disk that is mounted again changes no entry at all. Only the file server knows that.
- **A second import does nothing.** Rejected: backup hosts export at different times, so the second export can hold
  a volume that the first lacks, and status 0 would hide it.
- **Changing the commands' meaning in place.** The log stores commands, and old ones must replay to the same state.
  So each new rule depends on a request field that old commands lack.

## An older date on a restored cell

Such a run added the volumes that only the older export has. Comparing the exports' times in the database was rejected: backup hosts'
clocks differ, and an export from a lagging member could then drop a live volume silently. The command compares the export with the
newest one of the same repository instead, and reports each volume that neither that nor the cell has. A first run adds them all,
because undoing removals is a reason to give a date.
