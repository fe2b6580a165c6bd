# A deleted newest pack went unnoticed if the catalog was lost too

Found by a review of the project's own records, and on a read-only disk by the independent test of the operator's tools. It remained from [deleted-newest-pack.md](deleted-newest-pack.md).

**Symptom.** `backup verify` succeeded, and a restore returned the previous dump.

**Cause.** Only the catalog knew of the pack. On a read-only or full disk it is always rebuilt, in memory.

**Fix.** `indexes/` has a copy of each pack's index. A rebuilt catalog treats a copy without a pack as a missing pack. Verification writes the copies that are absent, as after an upgrade.

**Cost.** One more file and two more syncs for each pack. A copy of `packs/` alone still has no record of a pack that it lacks.

**Test.** `test_backup_history.py`: `test_deleted_newest_pack_is_reported_until_the_next_backup[True]` and `test_rebuilt_catalog_tells_pruned_packs_from_deleted_ones`.
