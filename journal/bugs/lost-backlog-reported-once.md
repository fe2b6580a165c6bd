# `fsync` succeeded after a write-behind backlog was lost

Found by the independent test of write-behind, before its release.

**Symptom.** A mount was cut off beyond its lease, and another client changed the volume. Afterwards `fsync` of a directory that had been open all the time returned 0. If a process
had closed a file with a `flock` in between, no `fsync` at all failed. The changes were in `failed-writes`.

**Cause.** Each volume had one flag for an unreported loss, and the first flush of the backlog cleared it. The unlock at a close is such a flush, and its error reaches no program.

**Fix.** Each file and directory handle keeps the count of losses that it knows, like Linux's `errseq_t`. Only a failed `fsync` hides a loss from handles that are opened later.

**Test.** `test_write_behind_orders.py::test_each_open_descriptor_reports_a_loss`.
