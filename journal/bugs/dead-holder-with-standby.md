# With a standby, a dead machine's lock lasted 20 s from the first request

Found by a review of the project's own records. It remained from [dead-holder-keeps-lock.md](dead-holder-keeps-lock.md).

**Cause.** Such a volume stops answering when its lease lapses, without a change of its route, so the start of its service was taken as unknown.

**Fix.** The renewal that ends a lapse restarts the volume's holds. Otherwise they count as for any volume.

**Cost.** None.

**Test.** `test_standby_retention.py::test_lock_of_a_dead_mount_is_free_at_the_first_request_after_a_restart`.
