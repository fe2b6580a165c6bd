# `restore-cell` adopted a former primary

Found by the independent test of standbys.

**Symptom.** After a failover and the loss of the database, the volume lacked the writes that followed the failover.

**Cause.** Both copies have the same incarnation, and the database adopted the first that was offered. The former primary also unpaired itself, and
served, as soon as it saw the import.

**Fix.** The tool lists all stored copies before the import, and excludes the stores of superseded ones. A paired primary offers its copy without
unpairing.

**Cost.** A new call and a new field of the volume entry. The command is refused while the standby of a paired primary could be on a server that does
not answer.

**Test.** `test_recovery_with_standbys.py::test_restore_cell_adopts_the_promoted_standby`.
