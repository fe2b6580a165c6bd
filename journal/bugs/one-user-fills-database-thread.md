# One user's listings delayed every location call

Found by the independent test of overload.

**Symptom.** 900 loops of `volume list` by one user gave every member a p99 of 1 s, without a busy reply.

**Cause.** Linearizable reads share one FIFO with all changes, outside fair queueing.

**Fix.** The reads of a user without a role get a quarter of that thread's time, and busy replies beyond it.

**Cost.** Such a user's long listings can be slower on an idle member.

**Test.** `read_budget_test.cc`.
