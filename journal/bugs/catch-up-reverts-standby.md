# A catch-up discarded acknowledged writes before it had their replacement

Found by the independent test of the standby.

**Symptom.** If the primary was lost during a catch-up, `promote` returned contents of up to 10 minutes before the eviction, or none.

**Cause.** The standby first reverted to the common snapshot, or deleted its copy for a full one.

**Fix.** It takes a snapshot, and stages the reversal and the difference as one stream. A full copy is received beside the old one.

**Cost.** The reversal rewrites what changed since the common snapshot. A snapshot that the primary takes between the standby's failure and its
eviction causes a full copy. Without space for both copies, the old one is still deleted.

**Test.** `test_standby_retention.py::test_unfinished_fill_keeps_what_the_standby_had`; `stream_test.cc`:
`ReversalAndDifferenceReplaceLaterChangesInOneCommit`; `MirrorTest`.
