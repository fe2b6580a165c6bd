# A local `chmod`, `link` or append gave readers zeros

Found by load tests for the [known zeros in a growing file](../inode-lock.md#zeros-in-place-of-a-remote-append).

**Symptom.** Two readers followed a log during 4,324 remote appends. With a loop of `chmod` on their mount, 371 reads had zeros. `link`, a truncation and, on Linux 6.1, a local append did the same less often.

**Cause.** The kernel always adopts the size in these replies, and it included remote appends. It sets that size before it drops the padded last page.
Linux 6.12 also zeroes the new bytes in a page that has them already. And a local append raised the size while a probe had yet to zero the page beyond its own.

**Fix.** SETATTR, LINK and the CREATE of an existing file update the pages and size before they reply. A truncation replies with its own size, and leaves the
extension to a probe. No extension is offered while a probe's thread runs, and a direct write's reply waits for that thread. Each wait ends after 1 s.
No read then had zeros in 4,033 appends with `chmod`, nor in 1,606 local appends on Linux 6.1, against 3 in 476.

**Failed attempt.** Purging the stale pages without setting the size left 5 such reads in 5,267 appends.

**Cost.** Those waits, and up to 100 ms for a remote change after a `link` of an open file. If a remote append displaces a local one during a probe,
`sendfile` on Linux 6.1 can end before the local one until the next call, as it does on 7.3.

**Still open.** A cached write cannot wait for the probe, which may wait for its page, and neither can a revocation. No load produced zeros from either.

**Test.** `test_mount_growing_files.py`.
