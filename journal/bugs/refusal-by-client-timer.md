# A client's timer made up refusals

Found by the independent test of overload.

**Symptom.** On a full link, a server sent no refusal at all. A call without credit became busy after 40 ms, also if its server was stalled or gone.

**Cause.** The protocol had no way to refuse calls that were not sent.

**Fix.** Each credit frame says whether the server is busy: it has withdrawn the speculative credit, or leaves a demand unmet. In the second case it
sends that frame at once. A client refuses calls only while that declaration stands, after the same 40 ms. Otherwise they wait.

**Failed attempt.** A frame of its own for each episode of unmet demand (`../alternatives/refusal-notices.patch`), 0, 15 or 40 ms after the demand. It crosses
the full link behind the demand. With 5,000 users at a packet limit, the slowest first response rose from 215 to between 368 and 392 ms, and equal users
no longer recovered from a peak: a p99 of 14 ms instead of 0.8. With the flag, those figures are about unchanged.

**Cost.** A client that was not yet told waits one round trip for its refusal. Behind a slow uplink of its own, that doubled a simulated first response, from 500 ms.
Earlier servers always count as busy, and earlier clients ignore the flag.

**Still wrong.** A client keeps the last declaration of a server that then stalls, until the connection closes after 5 s.

**Tests.** `ChannelTest.StalledServerIsNotTakenForBusy`, `CreditLedgerTest.WithheldCreditIsAnnouncedOnce`. The simulations now refuse only by the flag.

**Measured.** In six alternating runs of `retry_storm` on a machine that ran nothing else, the slowest busy reply took 72 to 113 ms with 504994d, and 84 to 106 ms with 314dc1c, which has this fix.
One of ten other runs with it, on a nearly idle development machine, had a reply of 276 ms. That was not traced. On overloaded CPUs, both commits exceed 200 ms, because the server's threads wait for a CPU.
