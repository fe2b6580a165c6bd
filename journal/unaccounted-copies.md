# Copies that no entry accounts for

Three defects, found by reading the code, had one cause: a file server could hold a read-write copy without a
location entry, and could only delete it or hide it for ever.

| Case | What happened |
|---|---|
| Restore or promote over a volume | The commit deleted the old copy. The tool first copied its live contents, so snapshots and the writes between that copy and the claim were lost. An offline copy was not saved at all |
| The database stops naming the server | The copy was marked disowned and never shown or freed |
| Every location disk is lost | The import raised every incarnation, so intact volumes went offline and were overwritten by older backups |

## Options

None was timed; they were compared by reasoning.

1. The tool copies every snapshot under the restore's claim. Writes wait for a time proportional to the volume,
   and an offline volume still cannot be read.
2. `StartJob` reserves an ID, and the restore's commit renames the old copy. One transaction cannot edit two
   volumes' descriptors, so it needs crash recovery anyway, and it covers only the first case.
3. The server reports the copy (`CopyReport`) and the database answers with an entry. Chosen. A displaced copy
   gets a removed entry with a new ID, so listing, `undelete`, `purge` and expiry already work. No data is copied.
   After a crash the older of two copies with one ID is displaced again, and the report is idempotent.

A survivor gets its own entry back through a restore job that needs no tool, because the incarnation must change
in two places and the job makes that resumable.

## Wrong guesses

- That a server may report unknown volumes when it sees a new cell incarnation. An import comes in batches, so it
  would have dropped read-only copies whose entries were still to come. It waits for `is_import_complete`.
- That a new database stays empty until the import. The first test showed the sync site creating `root.cell` with
  volume ID 1 and job ID 1, which the surviving root took as its own. Servers now register their highest volume ID.

## Retention

The purge followed the sync site's wall clock, so one forward jump freed every removed volume. It now follows the
database's sum of monotonic intervals. Requiring both clocks was rejected: a removal stamped during a jump would
never be purged.
