# A second `restore-cell` from the same export reused IDs

Found by a review of the code.

**Symptom.** The first volume, user and group after each of two imports had the same IDs. The second user then had the first one's rights in surviving volumes.

**Cause.** An import or a vouch continued 100,000 above the IDs that it knew, which is the same number each time.

**Fix.** Volume IDs continue from the time in milliseconds, like job IDs. User and group IDs have 32 bits, too few for that. So each file server registers the range of IDs in its copy of
the directory, and an import skips it. If every file server is lost too, a user ID can repeat, but then only tokens have it, and they also carry the name.

**Cost.** Volume IDs have 13 digits after a recovery.

**Test.** `test_lost_database.py::test_second_import_of_an_export_reuses_no_id`.
