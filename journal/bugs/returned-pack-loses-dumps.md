# A pack that was put back stayed partly unknown

Found by the independent test of the servers. A regression of [deleted-newest-pack.md](deleted-newest-pack.md).

**Symptom.** A shared pack was absent during one command. After its return, a volume whose chain began in it could not be restored, and pruning then destroyed that dump.

**Cause.** The catalog removed the missing pack's superseded dumps but kept the newest ones. The pack therefore counted as known, and its index was not read again.

**Fix.** The catalog saves all rows of a missing pack in the table `missing_dumps`, and restores them when the file exists again. That also keeps the marks of `backup verify`.

**Cost.** The saved rows of a pack that never returns stay in the catalog.

**Test.** `test_backup_history.py::test_returned_pack_has_all_its_dumps`.
