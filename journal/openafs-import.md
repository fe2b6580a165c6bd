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
