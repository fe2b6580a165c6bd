# A read-only copy waited 2 minutes for a source with a stuck disk

Found by the independent record of clients' requests. Sixteen such catch-ups also held all permits, and so blocked those of healthy sources.

**Cause.** A catch-up asked the next holder only after two calls to the source had timed out, at 60 s each.

**Fix.** The reply to `RenewDump` says for how long the source's partition has finished no awaited read. At 5 s the catch-up asks the next holder.
If none has the release, it waits for each stalled one as before, under a separate set of permits. A timeout at the receiver was rejected,
because it cannot tell a stuck disk from a slow link or a large volume.

**Regression,** found by the independent test of this fix. It first waited only for the first stalled holder. A slow disk also counts as stalled, so a copy never
caught up from a slow holder behind a stuck one. That now takes about 150 s.

**Cost.** One field in the protocol; a source of 0.3.0 reports no stall. A stall of 5 s restarts a catch-up's transfer once.
A catch-up that already waits for a stalled source notices a returning copy only after its timeouts.

**Test.** `test_stalled_source.py`.
