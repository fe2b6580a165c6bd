# A delayed `user sync` undid a later one

Found by reading, in the independent test of the operator features.

**Symptom.** One sync read the directory and was delayed. A member was removed from a group, or locked, and a second sync ran. The first then added the member again, or enabled the user.
If the second exchanged two names instead, the first could add the other user. If both renamed one user while the home's file server was down, the user got an empty home.

**Cause.** Nothing ordered two runs. Each planned from its own, possibly older, view of the directory.

**Fix.** A run stores a random ID in the location database before it reads anything, and the database refuses changes with another ID (rule version 8).
Renaming a volume carries no such ID. So a run checks its ID between the lookup and a rename that expects the entry's generation, and a later run advances that generation before it looks for the home.

**Rejected.** Naming members by ID closes only the exchange of names. Comparing generations misses a later run that had nothing to change. A lock needs a timeout.

**Test.** `test_delayed_sync_does_not_undo_a_later_one` and the one that follows it.
