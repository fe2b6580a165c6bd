# Pruning removed the last intact dump of a file

Found by the independent test of standbys.

**Symptom.** If older damage ended on the night that new damage appeared, the preceding dump expired.

**Cause.** Retention compared only the total size of the damage.

**Fix.** A dump also records a checksum of its damaged ranges, and any change keeps both dumps.

**Cost.** Damage that only shrinks also keeps two dumps.

**Test.** `test_backup_history.py::test_dump_before_new_damage_is_kept_although_older_damage_ends`.
