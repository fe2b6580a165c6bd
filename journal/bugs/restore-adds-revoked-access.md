# A restore added directories with revoked access, and a killed one added none

**Symptom.** A user lost access to a directory with mount points, and the volume was not released again. A restore from before that directory recreated it with the release's ACL,
and the next release published the revoked access. And if the command was killed after the restore's commit, the next release disconnected the newer volumes without a word.

**Cause.** The mount points were copied from the release in a second step. By then the replaced contents, which had the revocations, were gone, and nothing recorded that the step was due.

**Fix.** The tool reads the release first, and passes its directories through `ApplyRevocations` under the restore's claim. If there are mount points, the restore's commit sets the label
`restore/unfinished`, which `status` reports and which blocks releases until the second step removes it. That also stops a concurrent release between the two steps.

**Rejected.** A label on every restore of a released volume needs no earlier read, but then each interrupted restore would block releases, also of volumes without mount points.
The read cannot run inside the job, which expires 20 s after its start unless the restore has begun.

**Found by** the author, as two doubts, and confirmed by the independent test of recovery.

**Test.** `test_added_directory_gives_no_revoked_access` and `test_killed_restore_blocks_releases_until_it_is_repeated` in `test_restored_mount_points.py`.
