# The independent test of the manual

The emergency procedures had just been rewritten as numbered steps, and rehearsed by their author.
A tester who had read no source code and no test followed the README and the procedures as written,
as an account without privileges, from a fresh clone of aa0c4379.

## Method

`scripts/install.sh` ran as that account, with a copy of a warm compiler cache and with the packages
already installed. So neither `sudo` nor a cold build was tested. `scripts/demo.sh` took 16 s and
found no violation. The test machine lets only root open `/dev/fuse`, so the account could not
mount. The README's example therefore ran in full only as root, and the procedures' data was written
and read with `cellfs file`. **No procedure ran with a mount or an open file.**

Each cell had four volumes of one user, with 3 MB in 21 random files: one without a standby, one
with a release, one whose primary was on the failing server, and one whose standby was. Each volume
got another file after the backup. Afterwards, the user's token fetched every volume, and `diff -r`
said whether it equalled the state of the backup or the latest one. Each procedure ran once.

The lost cell and the off-site copy used an inventory, with supervisors started by hand and rclone's
`local` backend. `node install`, systemd and S3 were not used.

| Procedure | Volumes with a standby | The others |
|---|---|---|
| A lost disk | Latest | Backup |
| A rolled-back disk, with `backup restore` and `promote` | Latest | Backup or release |
| A dead server | Latest | Backup |
| A lost machine room, with three of five location servers (not step 6) | Latest | Backup |
| Three of five location servers lose their disks | Latest | Latest |
| A lost location database, with a volume created and one moved after the backup | Latest | Latest |
| A lost cell, also with a last nightly run that was two days old | Backup | Backup |
| From the off-site copy, with and without `secrets/` | Backup | Backup |
| A volume waits for its other copy | Latest | See below |
| The standby was out of sync | The standby's state | See below |
| The policy, a planned stop, a failure, `balance`, `restart --all` | Latest | None exist |

`restore-files`, `extract`, a restore beside and in place of a volume, and the repair of damaged data
also gave the expected contents. Not followed: `accept-loss`, both copies lost, a damaged repository,
and several backup hosts.

## What was corrected

No command was wrong, and no step lost data that the manual says it keeps.

- Both procedures of the standby page ended too early. They retire a disk and recover one volume.
  The disk's volumes without a standby stayed unavailable, and `status` named none of them: it
  advised starting the retired server. They now end with the procedure for a lost disk or server.
- In "A lost machine room", `restore-server` exits with 3 if a release had its only copy in the zone.
  The step did not say to continue, as that of "A dead server" does.
- In "A lost cell", `status` reports that the nightly run "ended early", and the last step's "check
  that the cell is healthy" failed until that run was repeated. The steps now say so.
- "A lost cell" did not mention `rclone.conf` and `offsite.key`, which `cell init` does not write.
- The off-site restore ended without a check, and its cell is unhealthy until a new copy is complete.
- The rehearsal said to set `zone` in `node.toml`. At the top of the file it is an unknown key, and
  even `cluster down` then refuses to run. It belongs under `[node]`.
- The manual did not say that a mount needs access to `/dev/fuse`.

## A wrong guess

The backup host of a lost cell starts before `restore-cell`, and makes up for a missed night at once.
The tester expected it to store the empty cell as the newest backup. It refuses, and the restore was
complete.
