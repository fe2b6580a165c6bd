# A dead machine's lock refused a periodic job without limit

Found by the independent test of the mount.

**Symptom.** `flock -n` failed at each run if the server had restarted, or an hour had passed, since the last.

**Cause.** An unknown holder got a new hold from the conflicting request.

**Fix.** Holds count from the time since which the server has served the volume. So they also do not lapse during a repair. A volume with a standby
can stop answering without a change of its route, and keeps the old rule.

**Cost.** None.

**Test.** `HoldTable.AHoldCountsFromTheStartOfTheService`.
