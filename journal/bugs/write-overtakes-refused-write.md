# A write was stored behind a refused one

Found by the independent test of file data, with two machines filling one quota.

**Symptom.** The server refused a queued write, and stored a smaller one that had waited for it. An appended file had a gap,
and the documented recovery put the older data over the newer.

**Cause.** The mount looked for failures only when a `WRITE` arrived, not after its waits for the queue, for memory or for the quota.

**Fix.** `WriteBack` checks the handle's failures after the last wait before a write enters the queue.

**Not changed.** Truncations, punched holes and renames still succeed after a refused write, whether or not they waited for it:
programs use them to undo a failed write and to free space. They destroy no saved data.

**Test.** `test_refused_writes.py`.
