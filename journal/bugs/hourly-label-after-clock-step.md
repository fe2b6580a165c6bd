# Hourly snapshots replaced earlier ones after the clock stepped back

Found by the independent test of the users' features, before their release.

**Symptom.** Each repeated hour deleted the snapshot that the hour had had before, and its name then gave other contents.

**Cause.** A volume's hour always starts at the same second, so its label repeats, and setting a label moves it.

**Fix.** A new label takes the next unused second.

**Test.** `test_clock_that_steps_back_replaces_no_snapshot`.
