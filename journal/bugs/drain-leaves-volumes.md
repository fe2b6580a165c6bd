# A drain succeeded although its server held volumes

Found by the independent test of the location database and the independent record of requests.

**Symptom.** Volumes that were arriving, also from another drain, stayed on the server.

**Cause.** The command planned once, and a planned move accepted a draining target.

**Fix.** It repeats passes until no entry names the server. A planned move commits only from the expected source to a target that is not draining.

**Cost.** None.

**Test.** `test_commit_conditions.py::test_drain_moves_a_volume_that_is_arriving`; `commit_conditions_test.cc`:
`PlannedMoveNeedsItsSourceAndATargetThatIsNotDraining`.
