# Releases failed while their data was in transit

Found by the independent test of overload.

**Symptom.** At 20 Mbit/s, concurrent releases failed with "no second server could store the release".

**Cause.** Progress was counted only when a chunk was queued, and a chunk could wait for the link for over 10 s.

**Fix.** The connection reports while it transmits with a chunk in its queue. That renews the dump, and counts as progress of a release that
has no second holder.

**Cost.** None measured.

**Test.** `test_slow_transfers.py::test_release_succeeds_while_one_chunk_takes_longer_than_its_timeout`.
