# `restore-cell` undid an exchange of names

Found by the independent test of backup and restore.

**Symptom.** After two volumes had exchanged names, each name led to the wrong one. A recreated volume could lose its name to its predecessor.

**Cause.** A surviving copy kept its name only if no imported entry had it.

**Fix.** The tool gives the entries the names of the surviving copies before the import.

**Cost.** None.

**Test.** `test_recovery_with_history.py`, the tests of exchanged names and of a recreated volume.
