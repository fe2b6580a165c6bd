# Open: reads give zeros while another mount truncates a shared log

Found by the independent test of the fixes of write-back.

**Symptom.** Two mounts append with `O_SYNC` and read, and one truncates to 0. The other's reads have zeros from a record's end to the end of that page. The stored file has none.

**Frequency.** In four concurrent runs of 30 s each, 8f9444e had 0 to 3 such reads, and the code after the fixes of appends (ffead7a to 7a4ead5) had 6 to 11. So those made it more frequent.
With buffered appends they made it rarer: none in one run, against many. They stay, because their bugs lost data.

**Cause.** Not traced. The offsets suggest that a reader with the larger size copies the padding of a short READ before its purge.

**Failed attempts.** Undoing each of three parts of 7a4ead5 left 3 to 25 such reads a run: the remembered failed extension, the revoked size beside an appender, and the blocked appends.
fe872f2 was not bisected.

**Test.** `test_truncation_races.py::test_log_has_no_zeros_while_another_mount_truncates_it`, expected to fail.
