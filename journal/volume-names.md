# Coherent volume names

**Problem.** A mount cached a name's volume for ever, and refreshed it in the background when it used an entry older than 10 s.
So the first write after a swap of two names went to the former volume, however much later it came. Clients had callbacks on
everything in a path except the step through a mount point. `tests/fault/test_volume_names.py` has the cases.

**Options.** Only the last was built.

| Option | Why not |
|---|---|
| Look the name up at each use, or lease names from the location database | File calls would need a majority |
| Send the name with each mutation, and let the server refuse a wrong one | The kernel gives no path, so open files and working directories would be refused too. Cached reads would stay stale. |
| Raise the incarnation at a rename | It ends open files and locks, and empties every cache |
| Make a rename a job | It would wait for a move that takes hours, and old commands in the location log would need another meaning |
| The file server confirms the name under the callback on the whole volume | Chosen |

The confirmation costs one call when a volume is first entered, and one after a lease has lapsed. That one also renews the lease, which
the next lookup would have had to do. A `cellfs file` command pays one call for each volume in its path.

**Details that the first sketch got wrong.**
- The reconciler stores a new name only between steps, and a step can be a whole move. `AwaitNameChange` stores it itself, and a move's
  target takes the name from its entry.
- The server answers from the stored name, not from its location entry: after a restart, that can come from a lagging member.
- If the former volume's server is dead, the confirmation never ends. The wait now stops when a lookup gives the name to another volume.
- A mount point's node changes its volume in place. `rename` read the view once for each directory and again for the call, and so applied one
  volume's inode number to the other. A request now takes one exact view and uses it throughout.

**A dead server** cannot be told from one that is cut off together with its clients. The command then exits with status 3, unless the store is retired.

**A release went back** after a restore and a remount, because the saved minimum was per incarnation, and a lagging location member named the earlier
one. The cache now also saves the highest incarnation, in a file of the existing format.
