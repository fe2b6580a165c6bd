# A damaged copy gave EIO although others were intact

- **Found by** the independent tests of overload and of the clients.
- **Symptom:** reads failed at once if the intact copies were busy, or had been unreachable earlier.
- **Cause:** a transient error, even one of an earlier read, counted as that copy's final answer.
- **Fix:** after a disk error, the read continues until every copy has given a final answer, or for 10 s.
- **Cost:** `EIO` takes 10 s if the other copies are down.
- **Test:** `CallsTest.RetriesBusyAndUnreachableCopiesAfterDamage`.
