# A backup host's token could destroy any volume

Found by the operator's evaluation.

**Symptom.** `volume remove --retain 1s` with that token purged the volume and its snapshots. By reading, so did a restore with `--discard-current`.

**Cause.** The role was admitted to whole methods, whatever their arguments.

**Fix.** [Removals, restores in place and changes of named snapshots need the operator role](../backup-role.md).

**Test.** `test_backup_role.py`.
