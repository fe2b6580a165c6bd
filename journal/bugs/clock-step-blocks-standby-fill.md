# A standby was not filled after its primary's clock had stepped back

Found by the independent record of clients' requests.

**Symptom.** The primary was killed during a fill with its clock 1 h ahead. Every later attempt failed, and the volume kept one copy.

**Cause.** The attachment's ID was the wall time, and the standby refuses a lower one in the same term, since that may be a delayed request.

**Fix.** Each renewal of the lease reports the highest ID that the standby's server has seen, and the primary exceeds it.

**Cost.** One field in the protocol. A standby's server of 0.3.0 does not report it.

**Test.** `test_standby_clock_step.py`.
