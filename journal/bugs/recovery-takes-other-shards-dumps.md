# Recovery took obsolete dumps of another backup host's volumes

**Found by** the independent test of the operator's tools.

**Symptom.** The first of two backup hosts had once been the only one. `restore-cell` there restored the other shard from its old dumps, and both hosts' commands exited with 0.

**Cause.** The command assumed one shard, and the repository did not record its own.

**Fix.** The nightly report records the shard. Without `--shard-count`, `restore-cell` and `restore-server` report lost volumes of other shards instead of restoring them.

**Limits.** A repository needs one nightly run of this release. A copy of `packs/` alone has no report.

**Test.** `test_backup_history.py::test_recovery_takes_no_obsolete_dump_of_another_shard`.
