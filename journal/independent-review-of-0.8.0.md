# The independent review of 0.8.0

A model that wrote none of the code read 15 late commits, and looked for an order of events that loses data, answers wrongly or hangs.
It ran only what it suspected. A verdict in the second table comes from reading alone.

## Found and fixed

| Commit | Defect | Evidence |
|---|---|---|
| 6d7d5363 | [A release during an upgrade lacked a write-behind backlog](bugs/release-during-upgrade-skips-recall.md) | Forced on the real programs. The new test passes 20 of 20 times against the servers of 0.7.0 |
| 63b5402e | `TableSet::refresh_mirror` destroyed idle iterators without the table lock. If a reader restored a damaged table at that instant, the database closed under them, and the server aborted. It now takes the shared lock | With a temporary sleep of 1 s before that destruction, RocksDB's assertion failed in 3 of 3 runs, and in 0 of 20 with the fix. No test remains, because nothing outside the class can hold a thread there |
| 660f2718 | `RequestTable::sessions_by_volume` kept 64 bytes for each copy that a live session had ever changed, also after the copy's removal. It grew with moves and removals, not with calls. Erasing a copy's records now erases its entries | `LiveSessionRetainsNoMemoryForRemovedVolumes` measured 1.3 MB for 20,000 copies without the fix. It reads glibc's heap counter, so it checks no memory under a sanitizer |

## Read without a defect that loses data, answers wrongly or hangs

| Commit | Suspicion | Verdict |
|---|---|---|
| 82a4d7a9 | A mutation passes the block, or the block stays | A mutation checks the block in its transaction. The guard ends on every return, or after 2 s. A slower handover has its row in the known issues |
| ebf2dc04 | A long catch-up delays users | Possible, and not measured. `is_planned_catch_up` ignores the limit of 3 s, so a catch-up that outlasts it keeps the urgent disk account until the standby is in sync or the term ends |
| 6eb07411 | A transfer waits forever for the cleaner | Garbage that the cleaner cannot or fails to free counts as unreclaimable, which ends the wait |
| 897d56f5 | A sample misses large changes, and the transfer fills the disk | A sample can miss them, but the receiver extends its reservation for each batch. So it fails with `kNoSpace` before it uses the disk's reserve. A miss can still use up the margin that a rebuild leaves for users |
| 63b5402e | An iterator hides an ingested table | Each ingestion discards the iterators before it returns, including those in use |
| fed7607f | A shorter timeout exposes an old name | The waits for an entry use the timeout that was granted |
| 2ce56419 | Two files' queues wait for each other, or a write's own error fails another `fsync` | A queue drains without waiting for another file. An error that its caller has received is not counted as a loss |
| 947c5f6d | The probe waits for a page that the caller has locked | It uses the existing probe and its wait, and the reply is not cached |
| 25250332, bdfd69c4 | A cancellation undoes a handoff, or a permit leaks | The planner only requests the cancellation. A permit returns to the target that it was counted for |
| 56ef3fb2, 2636c138, 40162352 | The limit reaches zero | It is at least 1 and regrows with time. An old interval's count can only select the milder reduction |
| 1496c632 | The confirmation of a stale inode never ends, or is too old | It ends once one server gives two reports in a row, or at the deadline. It can join a check that began before the stale answer, but a wrong `ESTALE` then needs that report and the callback's break both to be delayed while the server drops the release |
