# Reads gave zeros while another mount truncated a shared log

**Superseded** by [direct I/O](../direct-io.md#what-became-of-the-known-issues), which says what remains. The rest describes 5ce6782.

Found by the independent test of the fixes of write-back.

**Symptom.** Two mounts append with `O_SYNC` and read, and one truncates to 0. The other's reads had zeros from a record's end to the end of that page. The stored file had none.
Runs of 30 s had 0 to 3 such reads with 8f9444e, and 4 to 11 with 504994d.

A log of all FUSE requests, replies and notifications on Linux 7.3 showed the first, third and fourth cause. The others were found by reading.

| Cause | Fix |
|---|---|
| The reply to a WRITE extends the file to the offset that the kernel chose before the truncation. While it waited for the acknowledgement, a READ had cached a padded page | Such a reply first purges the pages, and short READs wait meanwhile |
| A short READ counted an append that was queued after its fetch, and so accepted a size that was too large | It fetches again |
| Any change of the size dropped the record of a probe's thread, which later zeroed the page beyond its own size | Each thread is recorded until it returns |
| With appends queued, a GETATTR reply lowered the size, and its caller zeroed the page later | Appends are blocked and drained, and a probe lowers the size |
| Newer kernels extend the file once a READ of the written page has ended, which exposes that READ's other pages | That read-ahead fails, and the kernel reads single pages |

Six runs of 40 s with appenders that never pause then had no such read.

**Failed attempts.** Undoing each of three parts of 7a4ead5 left 3 to 25 such reads a run. The first two fixes alone left 1 in four runs.
Why the older code had fewer is not traced. Since fe872f2, a synchronous append is queued for a round trip before its purge, which widens the second cause.

**Cost.** One more purge for an append to a file whose pages are stale or truncated.

**Still open, by reading.** If one READ of a single page delays the extension, and another has the padded page, the extension exposes that padding.

**Test.** `test_truncation_races.py::test_reply_to_a_truncated_append_exposes_no_zeros`, `RunningProbeTest` and `TruncatedAppendTest`.
The load `test_log_has_no_zeros_while_another_mount_truncates_it` may still fail.
