# Holds across restarts, moves and failovers

Each defect was found by reading, and reproduced by `tests/fault/test_open_files.py` on the code before the fix.
The alternatives were reasoned about, not built.

**A removal just after a restart or move deleted a file that another mount had open.** The server infers opens
from callbacks, and had none. Storing opens would add a commit to every `open`. Instead, for 10 s every removed
file becomes an orphan; a mount reconnects within 1 s and asks about its open files every second. The guess that
quota may return 12 s late was wrong: a protocol test that creates and removes files through a crash got `EDQUOT`.
Such orphans are now credited to the quota check. Busy replies would also have delayed users who are really over it.

**A file open on an old release got `ESTALE` after a failover**, because only the copy in use received the hold.
Sending every hold to every copy multiplies the lease traffic of every machine that runs software from the cell.
The client does so only once a reply says that the release is superseded, or no copy answers.

**A killed `file put` left a temporary name that used quota.** Deleting such names by age cannot tell a slow
upload from a dead one. The upload now writes an orphan, which the server already deletes when its hold lapses, and
links it at the end. It no longer needs the right to delete. The cost is that an upload that cannot renew its hold
for 20 s fails.

**A move sent all locks in one call.** With 320,000 byte-range locks from a mount (9.6 MB), it failed on the 8 MiB frame
limit. In parts of 256 KiB, the same move took 0.5 s and kept the locks (one run each, shared machine).
