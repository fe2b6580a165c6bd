# A command deleted a standby that was the only copy

Found by the independent test of the standby.

**Symptom.** With the primary just lost, or lost while the standby was out of sync, `server drain`, `add-standby`, `remove-standby` and `volume move`
left nothing to promote.

**Cause.** The standby's server deleted its copy as soon as the entry changed. The database cannot know whether a primary is intact.

**Fix.** The entry keeps a former standby until the new one is in sync, or the primary has committed and proposed its removal. `promote` considers it.
A move's target keeps its standby until the last round has arrived.

**Cost.** A field in the entry, and the old copy's space for longer. A move's target that lacks space for both still deletes the standby first.

**Test.** `test_standby_retention.py::test_command_keeps_the_standby_of_a_lost_primary`.
