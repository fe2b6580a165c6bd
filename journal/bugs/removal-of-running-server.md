# A removed server that still ran got all new volumes

Found by the independent test of the location database.

**Symptom.** It registered again without its draining flag.

**Cause.** `server remove` checked only that no entry named the server.

**Fix.** The database refuses while the server polls it. The command retries for the few seconds in which a stop goes unnoticed.

**Cost.** Removal directly after a stop takes those seconds.

**Test.** `commit_conditions_test.cc`: `RunningServerIsNotRemoved`.
