# The kernel keeps a former size

Found in the prototype of [direct I/O](../direct-io.md), by the fault campaign and two older tests. No release had it.

| Symptom | Cause | Fix |
|---|---|---|
| After another machine's truncation, `lseek(SEEK_END)` returned 11,361 for 2,050 bytes under a lock, and `sendfile` returned zeros | The kernel ignores the size in a reply that a notification has overtaken, and no notification lowers it | The daemon looks the file up itself and reads the result |
| Beside a local `chmod` or `link`, `sendfile` missed another machine's append | The kernel adopts the size in those replies even if a notification has overtaken them | The size is raised after the reply's margin of 100 ms |
| `sendfile` missed its mount's own append | The server had stored it behind another machine's | A fill waits for the queued appends and raises the size first |
| Beside another thread's appends, `sendfile` ended before the size from `fstat`, in 7 of 20 runs on busy CPUs | `stat` shows a reply's size even if the kernel ignores it, and the writer had not run yet | The size is raised first, and the reply has no larger one |
| After a move, the size stayed old | Only files without a callback were checked, and any read obtains one | Direct reads and the periodic check compare the sizes |

**Wrong guess.** I first purged the zero-padded page once more, to avoid a probe. That fixed `sendfile` in a forced test, but the campaign then found `lseek`.

**Tests.** `test_truncation_races.py`, `test_mount_growing_files.py`, and the campaign's `lost_callbacks`.
