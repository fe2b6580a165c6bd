# A queued write is newer than a later one

Found by the independent test as a user.

**Symptom.** A file that stayed open after its last write had a later modification time than a file written 20 ms afterwards. A time that was set after a store to a mapping was replaced.

**Cause and fix.** The server stamped a write when it arrived. [A write now carries the time of its call](../write-times.md).

**Test.** `test_mount_times.py`.
