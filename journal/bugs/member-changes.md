# A change of members ended the majority, or was executed twice

Found by the independent test of the location database.

**Symptom.** A removal just after an election left too few running members. A delayed removal undid a later addition.

**Cause.** A new sync site counts every member as responsive for 1 s. A configuration takes effect when it is appended, before its request ID is
checked.

**Fix.** A removal needs fresh answers from the remaining majority. A forwarded change is refused if the configuration has changed since its sender
checked the request ID.

**Cost.** One more round trip for a removal.

**Test.** `scenario_test.cc`: `RemovalWaitsForAnswersOfTheRemainingMajority`. Only the finder's script covers the repeated execution.
