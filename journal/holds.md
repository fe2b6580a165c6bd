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

**A mount kept its locks through an absence of 20 s, but its open files only through 5 s.** The known case was an absence of
over 12 s after a restart. A test for it also failed without any restart: a removal treated a mount whose lease had lapsed as
idle, and deleted the file at once. The reader got an error, never wrong data, but a short network outage is common. The server cannot
tell an idle mount from an unreachable one, so it now keeps the file for either until 20 s after the lease, and the grace period is
20 s too. The price is that quota can return 20 s late if another mount used the file just before. Crediting those orphans to the quota
was rejected, because a user with two mounts could then hold any amount of data. `tests/fault/test_absent_mounts.py` has the cases.
