# A colleague's name of a snapshot passed to another snapshot

Found by the independent test of the access fixes, before its release.

**Symptom.** A colleague listed `snapshot@DAYT000000Z`. That snapshot expired, and `file restore --snapshot` with the name then restored the next version, without an error.

**Cause.** The name was made from a time that depends on the other snapshots: the day for the oldest, and one more second after a collision.

**Fix.** The name ends with the snapshot's ID, which the colleague could already see.

**Limit.** Samba's names can only be times.

**Test.** `test_name_of_an_expired_snapshot_does_not_pass_to_another`.
