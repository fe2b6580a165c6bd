# A review of the design, the caveats and the administrator's tasks

A model that had not written the code read commit a3617b3, except `src/rpc` and `src/sched`. It compared the code with LevelDB (contracts
in headers), etcd's Raft (cores without I/O) and TigerBeetle (stated bounds). It read the user and operator manuals whole, and about a sixth of `src/`:
the three paths below, access control, recovery, backup, logins and packaging. [Library assumptions](library-assumptions.md) has that part.

## Three paths

| Path | Files, in order | Verdict |
|---|---|---|
| A write | `mount/write_operations`, `write_back`; `client/mutations`, `calls`; `fileserver/calls/mutation_call`, `inode_mutations`; `volume/volume_state_mutation`, `transaction_inode`; `store` | One direction, and one file for each step. The hard part is the mount's guess whether a write is an append |
| A cached read | `mount/read_operations`; `client/reads`. After a miss, `fileserver/calls/read_call` on the connection's thread | Short. `ReadCall` stays on the stack unless it waits, and reruns whole instead of resuming |
| A release | `cli/volume_calls`; the database's job; `reconciler`; `jobs/release_source`, `release_replica`; `client/views` | One direction. Each step follows from durable state, so there is no separate recovery code |

## Defects

"Reproduced" means that the new test failed without the fix.

| Defect | How it was found | Fix |
|---|---|---|
| A file stayed outside the quota for 20 s | One restore beyond a quota had succeeded, and 109 repetitions had not. The restore was the wrong place to look: the test's `file put` names an unnamed file, and the volume's first search for orphans listed *durable* orphans while that link was being synced | The search adopts orphans inside a transaction. Reproduced: 18 of 20 runs failed before, 0 of 20 after |
| A retired server's acknowledgements were accepted after a restore | A caveat in the manual | See [Missing and retired disks](missing-and-retired-disks.md) |
| `backup restore NAME` put a leaver's files into the home of a later user of that name | "An ID is never reused", but backups are found by name | Refused if both the volume's ID and its owner differ. The ID alone would refuse a volume that was recreated for its restore. Reproduced. The first version asked any location member, and a stalled one gave it the wrong owner |
| An interrupted `restore-files` left zero-filled files of the right sizes as `NAME.replaced-ID` | A caveat. That name otherwise holds the user's own data | The tree has a temporary name until it is complete. Reproduced |
| A package upgrade kept `pam_exec` in `/etc/pam.d`, and with it the root shell's exposure to the user's environment | The package had a `prerm` but no `postinst` | `pam-auth-update --package` |
| After `su`, the user's other logins got an empty `/cell` | `pam_namespace` makes a login's mounts slaves | The hook enters the mount namespace of process 1. Reproduced |
| `ssh -K` into another's account replaced the token of that account's running sessions | The hook guarded keytabs against it, but not tickets | `login --keep-token-of`. Requiring equal names would break sites whose accounts are named differently. Reproduced |
| Under systemd, a logout left the token, and the mount renewed it | A caveat that is the normal case, because the user manager outlives the session | A timer repeats the cleanup |
| `status` stayed unhealthy after `server remove` or `location remove` | Known | The database remembers removed names. Ignoring unregistered nodes would hide a server that has never started |

Variants, as spreadsheets and editors save them, of a roster (59), an inventory (25) and a token file (10) gave no silent misreading. Each rejection named the cause.

## Structure

A search for repeated runs of four lines in `src/` found mostly command registrations and lists of constants. A search for unused names found only
accessors for tests. Partition health left `partition_set.cc`, and volume removal left `volume_commands.cc`. These remain:

| Observation | Why it was left |
|---|---|
| `mount/lock_state.cc` and `calls/lock_record.cc` both split lock ranges | They use different types, and both were being changed |
| Three functions are named `is_transient` | Their error sets differ on purpose |
| The lifetime of a server's token is defined in `cell init` and in the location server | They may differ without harm |
| A move to the trash in another volume can lose a write that arrives while the source is being removed | So does `mv` between file systems. Closing it needs a conditional removal in the protocol |
| A system account that a user becomes with `sudo` can `stat` paths that the kernel has cached below `/cell` | It reads no data, and the user started it |
