# A preempted `chmod` restored a former size

- **Found by** CI on an overloaded machine, in `test_local_change_causes_no_zeros_and_no_wait_for_a_lease[change_mode]`. That test did not fail again in 64 runs each of 0.5.0 and of the unfixed code, on 2 or 4 busy CPUs.
  So its log does not show which of the two symptoms below it had.
- **Symptom:** beside another machine's appends, `sendfile` returned nothing at an offset that it had already read. The kernel's size had fallen from 2,500 to 1,900 bytes. With `chmod` at `SCHED_IDLE` beside a busy loop, 0.5.0 showed it too.
- **Cause:** the calling thread applies the size in a SETATTR or LINK reply unconditionally. The mount allowed it 100 ms before raising the size, and the affected calls took 189 to 390 ms.
- **Fix:** after those 100 ms, the mount waits up to 1 s more while `/proc` shows that thread as preempted. The limit keeps a starved local thread from blocking other machines' writers.
  The reply to CREATE, and a file that is opened after the reply, still have only the 100 ms.
- **Test:** `test_mount_growing_files.py::test_preempted_local_change_keeps_the_size_of_remote_appends`. Without the fix, each case failed in 5 of 6 runs.
- **[Fixed later](late-reply-zeroes-appended-bytes.md):** in 1 of 60 runs of 10 s with the fix and a starved `chmod`, `sendfile` returned a zero for a byte that it had returned before, while the kernel's size was correct.
  The probable cause, unconfirmed: a thread applies the larger size in a LOOKUP reply, and is preempted before `truncate_pagecache`, which then zeroes the bytes of a later append.
  Raising the size before that reply would avoid the call, but would delay lookups. The first test now treats a temporary leading zero as an expected failure. An empty result still fails.
