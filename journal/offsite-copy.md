# The off-site copy

**Problem.** The only backup was in plaintext, on site, on a host that can delete it. The operator's evaluation had copied `packs/` to S3 with rclone and restored from it, and proposed doing that through `crypt` every night.

## What to send

| Option | Verdict |
|---|---|
| `rclone sync` of the repository | Rejected. It deletes, so the backup host could destroy the copy, and an interruption leaves a mixture |
| `rclone copy` of `packs/` | Rejected. Pruning rewrites every small full dump that has changed, each large one once in 28 nights, and each pack that loses a dump. All that would be sent again. And an idle volume's pack is needed forever, so no rule by age can expire anything |
| restic | Not tried. It would be a second repository format to restore from, and its pruning needs a host with both the key and the right to delete |
| **Only packs with a dump that the series lacks, and a full copy every 90 days** | Chosen |

A merged dump keeps the state, time and run number of its last part, so it counts as sent. Each new dump starts from a state that the repository has, and the copy therefore has it too or gets it now.
A series ends, so the remote's own rule by age can expire it, also under Object Lock. Nobody needs credentials that delete. The price is two or three full copies in the bucket, and a full upload in each period,
during which the newest complete copy ages.

In the tests, a night with 100 KiB of new data sends 100.5 KiB after a first copy of 3 MiB. After pruning has rewritten a full dump of 5 MiB, nothing is sent.
The limit: a dump that is merged *before* it is sent goes in its merged form. With `--keep-daily 1` by hand, 1 MiB of changes sent 601 MiB. The default keeps 14.

## Interruptions without overwriting

WebDAV and SFTP keep the part of a file that has arrived, and it cannot be replaced. So each attempt has its own directory. A pack is reused only if rclone has confirmed its batch: the right size proves nothing
where a remote writes out of order. A marker follows the manifest. Without it, a fetch could not tell a truncated manifest from a failed download, and would fall back to an older copy silently.

An upload can take days, and the repository's shared lock would fail each night's pruning. So the copy makes hard links to its packs and releases the lock.

## The key

cellfs wraps the remote in `crypt` itself, so that it cannot be forgotten. File names are not encrypted: they are sequence numbers, times and random IDs, and with encrypted names a wrong key would look like an empty bucket.
A new key starts a new series, because a series with two keys could not be restored. `secrets/` is not in the copy, since a backup host must not be able to issue tokens. A cell can be restored with new secrets, at the price of new client files and tokens.

## Trials

The tests use `rclone serve webdav` behind a proxy that refuses to delete or overwrite, and can cut an upload short. Once by hand, we used MinIO with Object Lock in compliance mode and a policy of `PutObject`, `GetObject` and `ListBucket`.
A copy of 600 MiB took 14.7 s, and fetching and verifying 1.2 GiB took 6.5 s, on a busy machine. The lifecycle rule and the LUKS page have not been tried.

**Tests.** `test_offsite.py`.
