# Open: a cached append is split, or stored with zeros

- **Found by** the last independent test, with a load of appenders and readers on two mounts of an overloaded machine. 0.4.0 has the bug too.
- **Symptom:** a read-write descriptor gets `O_APPEND` from `F_SETFL` and appends records of up to 300 KB. Its mount reads and maps the file's end, and another mount appends.
  Every call succeeds. In the stored file, either the other mount's records follow a record's first part of under a page, or its first 91 to 1,212 bytes are zeros (once 639 bytes inside it).
- **Frequency,** in runs of 4 s, most with connection resets: 10 of 102 on 0.4.0 (5 with zeros), and 7 of 102 on a build before 0.4.1 (4 with zeros). Without resets, 5 of 34 and 1 of 34.
  None in 64 with descriptors opened with `O_APPEND`, in 32 with a write-only one, or in 32 without readers. With only `pread` readers, one split in 64.

## The split

**Cause, confirmed by the test.** Such a descriptor uses the page cache, and the kernel ends a WRITE after a first page that it fills partly and has not read.
The mount holds that part for the next one. `WriteBack::await_next_part` sends it alone after `kNextPartTimeout` and one more delay, 1.1 s in all, unless the writer is preempted.
It does so even if the writer is blocked within its call, and even for `NextPart::kCertain`.

**What blocks the writer in the load is not traced.** Each such run had a write of over 1 s. The code allows this cycle: a READ locks the next page and waits in `fetch_data`
for the queued appends, the held part waits for the next WRITE, and the writer waits for that page. Only the timeout ends it.

**Fix to try.** Keep the part while the writer is still in the same call, and let a READ that meets a held part fail or be answered without it.
A longer timeout alone would turn that cycle into a longer stall.

## The zeros

**Cause, a hypothesis from the code.** A cached WRITE refers to the cached page, whose bytes are copied only when the daemon reads the request. The kernel unlocks an up-to-date page before that,
and raises its size only after the reply. A size probe or a short READ that changes the size in between zeroes the page beyond it, so the daemon receives zeros.
`prepare_extension` makes direct writes wait for such probes, but a cached write cannot wait, because the probe may wait for its page.

**Fix to try.** First confirm that the WRITE arrives with zeros. Then offer no size while a cached write may be in progress, for example by taking the inode's lock first.
Making every read-write descriptor direct would remove both symptoms, but costs their read cache, and shared mappings on Linux 6.1.

## State

No fix was attempted: the bug was found too late to test a change of this code. Opening the file with `O_APPEND` or write-only bypasses the page cache and avoids both symptoms.

**Test:** `test_mount_split_writes.py::test_cached_append_stays_whole_while_its_writer_is_blocked`, expected to fail. It blocks the writer for 3 s in a page fault, and showed the split in 21 of 21 runs.
It passed 5 of 5 runs each with `O_APPEND` at the `open`, with a write-only descriptor, and with a stall of 0.4 s. `RWF_APPEND` in place of `F_SETFL` was split in 3 of 3. No test shows the zeros.
