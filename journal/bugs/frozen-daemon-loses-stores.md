# A frozen daemon's mappings lost stores

Found by the earlier tests of the watchdog, and open as a known issue since.

**Symptom.** The daemon was frozen for over 5 s, with its watchdog or with hundreds of dirty pages. A store to bytes that another machine had written meanwhile was lost.

**Cause.** The other machine's write went on once the callback had expired. The page stayed mapped, and the server skipped those bytes in its write-back.

**Fix.** That write now waits for [the exclusive lease](../exclusive-lease.md). After 20 s the holder is fenced, and its stores are refused and saved.

**Cost.** A writer waits up to 20 s for a frozen mapper instead of 5 s, and the stores of such a mapper are no longer merged.

**Test.** `test_write_back_order.py::test_frozen_daemon_keeps_a_store_after_a_remote_write`.
