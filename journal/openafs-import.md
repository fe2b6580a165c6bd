# Importing OpenAFS dumps

## Problem

A cell's 400 TB must arrive through pipes, a failed import must leave nothing, and the last incremental must
be short. The options were reasoned about; only the chosen one was built.

| Option | Verdict |
|---|---|
| Replay the dump as file calls | Not atomic, a call for each file, and cannot set change times |
| Spool to disk, then convert in two passes | Needs space for the largest volume on the importing host |
| **Convert to a change stream on the fly, and restore that** | Chosen. Staging, fencing and atomic publishing exist already |

## Wrong guess: the orders match

A dump lists directories and then files, each ascending, so the plan was to number directories low and
files high and emit a sorted stream. That fails: our directory entries hold the child's type, and a dump
reveals whether a vnode is a file, a symlink or a mount point only later. The importer therefore keeps the
directories in memory and sends them last, in a stream flagged as unordered. The receiver never needed the
order; only merging does. Sending directories last also made `lost+found` possible, since an unnamed file is
discovered after the root would have been sent.

## Incrementals without local state

An incremental dump marks deletion by absence, so the importer must know the previous names. A state file
beside the manifest could be lost or disagree with the volume. Instead the importer lists the volume's
directories, and the root's extended attributes hold the source's ID and the last dump time. Resuming a
manifest is then the same as running it again.

## IDs that no longer have an owner

OpenAFS never reuses an ID, so its ACLs keep those of deleted users and groups. They are absent from `pt_util`'s output, and
cellfs handed them out again: a student's new group inherited a deleted group's rights.

Raising the counters past the highest imported ID misses a deleted ID above it, and one file of an ID near 2^31 would exhaust them. Dropping
unknown IDs would damage a volume that is imported before its users. So the converter reserves each ID as it meets it, before the
volume is published. An ID that the cell has already allocated cannot be reserved; principals now record the origin of their ID, so
that the converter can drop such entries. The origin travels in the request, so old log entries replay unchanged. It also selects
OpenAFS's mapping of Kerberos names for imported users alone: applied to all, it would lock out a native `john.smith`.
