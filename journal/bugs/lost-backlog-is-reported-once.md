# A lost backlog was reported only once

**Symptom.** With `--write-behind`, `fsync` returned 0 on a descriptor that was open while changes were lost. Another program had called `fsync` first, or had only closed a locked file, which discards the error.

**Cause.** A volume had one flag for "not yet reported", and any flush cleared it.

**Fix.** Each file and directory handle has the count of losses that it has reported, as Linux keeps for write errors. A new handle reports an earlier loss until some `fsync` has done so. Unlocks have a count of their own.

Found by the independent test of [write-behind](../write-behind.md), before its release. `test_each_open_descriptor_reports_a_loss` covers it.
