# `user import` dropped values without a heading

Found by the independent test of administration.

**Symptom.** A spreadsheet split `physics;year1` into two cells and padded the header. `--sync-groups` removed the user from `year1`, with no warning.

**Cause.** An empty heading was ignored silently, and counted in the header's width.

**Fix.** A value after the last heading is an error, and one below an earlier empty heading gives a warning. A uid in two rows is now refused before any change too.

**Cost.** None.

**Test.** `AccountFile.ErrorNamesTheRowAndTheCause` and `ValuesWithoutAHeadingAreReported`.
