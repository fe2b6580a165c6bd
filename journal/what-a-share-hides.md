# What a share hides of the rest of its volume

## Problem

`share` gives `t` on the volume's root, and any right on the root sufficed for `GetVolumeInfo`. A colleague could watch the home's totals grow, read from the hourly snapshots
in which hours its owner had worked, and see the times and link counts of the directories above the share. Reading every reply for the same facts found four more ways:
`available_bytes` in a mutation's reply, the number in the quota's error message, `ListChanges`, and the location database, which gave every user every quota.

The line is now `l` on the root (`may_inspect_volume`). The options were reasoned about; only the chosen ones were built.

## Free space

| Option | Verdict |
|---|---|
| Tell a colleague nothing | Its mount would buffer beyond the quota, so `write` would not report `EDQUOT`, and a mapping could lose pages |
| Tell it the remainder | Each change of the remainder is a change of the total |
| Show at most 256 MiB in `df` | File managers would refuse a larger copy |
| **`df` shows no quota. The mount of a writer gets the remainder, capped at 256 MiB** | Chosen. The request names the file, so a reader gets nothing |

A writer can still measure the remainder by filling it. A mount of 0.7.0 takes the hidden quota for none, so a colleague's `EDQUOT` can arrive at `close`.
The [independent test](independent-test-of-access-fixes.md) found that it could also hang, and that a reader did get the remainder.

## Snapshots

| Option | Verdict |
|---|---|
| List none, or only the operator's | A colleague could no longer recover today's work in the share |
| List them without times | The list still grows in each hour of work, and Samba's names are times |
| A fixed grid of hours, each mapped to a snapshot | Two hours with one ID are an hour without work |
| Filter in the client | Hides nothing |
| **List those that differ from their predecessor in what the caller could see, with the time of that change** | Chosen |

The comparison reads each changed inode of the volume, which has no bound, and anybody with a share can ask for it. So it runs in steps of 512 inodes, each with a turn in the disk's fair queue.
A cache holds the progress and the result, so a call that is refused as busy loses no work. It uses the rights of that time, which never change; today's rights still govern each read.
The oldest snapshot has no predecessor, and finding its newest visible change would read the whole volume, so it shows its day.

With 50,500 new inodes outside the share, a colleague's first `volume list-snapshots` took 2.1 s, and the next 0.06 s. That is one run on a busy machine.

## Directories above the share

They get constant attributes. The first version also cleared `data_version`. A mount keeps a directory's cached names while that stays the same, so a renamed share would have stayed
under its old name. It was caught in reading, and `test_ordinary_programs_work_for_a_colleague` has the case.

## What remains

Inode numbers, versions and snapshot IDs count the whole volume, and the caches depend on their order. A colleague can estimate counts from them. One who polls with a client of their own
can also tell when they advance. Closing that needs numbers for each share, which is a volume of its own.
