# One log entry crashed every location member at every start

Found by the independent test of the location database.

**Symptom.** `std::out_of_range`, after a server was removed between its registration and its report of a copy.

**Cause.** The report created an entry for an unknown server, and later commands assumed that it was known.

**Fix.** Such a report is refused, and the server registers again. Entries that are already stored are usable, because no lookup of a server throws.

**Cost.** Commands carry a rule version, so that logged ones replay unchanged.

**Test.** `commit_conditions_test.cc`: `RemovedServerGetsNoEntry` and `EntryThatTheFirstReleaseStoredForARemovedServerIsUsable`.
