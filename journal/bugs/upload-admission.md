# An upload had no response for seconds

Found by the independent test of overload.

**Symptom.** With 1 MiB reads and writes on a full link of 200 Mbit/s, the slowest first response took 1.7 to 4 s.

**Cause.** Those were no refusals. The server admits a write by its header, but said nothing until the rest had arrived at its user's share of the link.

**Fix.** The server reports the admission of a request whose remaining bytes need a grant. The write takes as long as before. If it is refused later, its first
response counts until that refusal.

**Failed attempt.** Finishing begun uploads before all other grants (`../alternatives/uploads-first.patch`). Simulated at 200 Mbit/s, it cut the first response from 561 to 143 ms.
But the two directions no longer overlapped, which cost a third of the throughput, ordinary readers' p99 rose from 64 to 417 ms, and at 20 Mbit/s light users starved.

**Cost.** One frame of 20 bytes for each such request. Earlier clients ignore it.

**Still wrong.** An overloaded disk can refuse an admitted upload once it is complete. No test shows that.

**Tests.** `FirstResponseTest.UploadWaitsAmongThousandsOfReaders`, `ChannelTest.UploadIsAdmittedBeforeItIsExecuted`.
