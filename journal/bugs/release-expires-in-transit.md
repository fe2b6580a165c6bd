# Releases failed while their data was in transit

Found by the independent test of overload.

**Symptom.** At 20 Mbit/s, concurrent releases failed with "no second server could store the release".

**Cause.** Progress was counted only when a chunk was queued. A chunk can wait for the link for over 10 s, and so can the call that asks for it,
because a connection gets no credit for calls while its replies wait.

**First fix.** The connection reported while it transmitted with a chunk in its queue. That missed the releases whose calls had no credit yet,
and the chunks that waited behind other connections. One or two of 16 releases still failed in three of four runs.

**Fix.** While a call of a pull is unanswered or refused, the receiver renews the dump each second, in a call that needs no credit. That counts as progress of a
release without a second holder, unless the pull waits for the source's disk. Busy results no longer end a pull after 60 s. A receiver with a stuck disk
has no call pending, so it keeps none of the source's dumps open. Six of six runs passed. The connection's reports are removed.

**Cost.** One small call a second for each waiting pull.

**Test.** `test_slow_transfers.py::test_release_succeeds_while_one_chunk_takes_longer_than_its_timeout` and `test_releases_succeed_while_they_wait_behind_others`.
