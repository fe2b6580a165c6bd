# Repairs ignored an evicted standby, and then overwrote it

Found by the independent test of the operator's tools.

**Symptom.** Damaged data prevented the catch-up, and `check run` asked only a standby that was in sync. After a repair of structure, files were in `lost+found`,
and the standby that had their names was replaced.

**Cause.** An out-of-sync standby counted as useless.

**Fix.** Data comes from any current or former standby, since its checksum decides. Damaged structure is restored from a standby with the same version and named snapshots.
Any other standby from before the loss becomes a removed volume when it is replaced.

**Cost.** That restore gives open files `ESTALE`. A standby that was behind or down [helped only later](repair-ignores-older-standby.md).

**Test.** The three tests of `test_standby_and_damage.py` that repair a volume with an evicted standby.
