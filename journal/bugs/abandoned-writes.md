# A killed program's write replaced a later one

- **Found by** earlier testing, and listed as a known issue.
- **Symptom:** a program was killed in an outage while it closed a file. Another machine saved the file, and the first mount then overwrote it.
  An `O_SYNC` append was stored after it had returned `ETIMEDOUT`. An unlock returned `EINTR`, and took effect.
- **Cause:** queued writes and unlocks outlast any outage, whether or not their caller still waits.
- **Fix:** a failed `close` or synchronous write gives the queued overwrites an `expected_data_version`, which the mount's own writes advance. A conflict
  sends them to `failed-writes`. Attempts in flight lack the condition, so the caller waits up to 2 s for them, and the mount then resets the connection.
  A synchronous append that is alone in its queue is sent with its caller's timeout and cancellation. An interrupted unlock returns `ETIMEDOUT`.
- **Rejected, by reasoning:** dropping the writes loses a killed job's output although nobody else wrote. A condition on every write fails machines that
  write different parts of one file. `forbids_overwrite` lets a late write extend a file that was saved shorter.
- **Cost:** such a `close` takes up to 2 s longer. A remote change of other bytes, or an earlier one that the mount had not seen, is a conflict too.
  Other queued appends are still stored late, since they replace nothing.
- **Test:** `test_abandoned_calls.py`.

## Synchronous appends that were not alone

- **Symptom:** one that waited behind queued writes, or filled a call, was still stored after its error.
- **Cause:** it was queued first, and its caller sent it only if the background had not.
- **Fix:** it waits for an empty queue, and is then queued and sent in one step. A signal during the first wait gives `EINTR`.
- **Cost:** it no longer shares a call with earlier writes. Not measured.
- **Still open:** if the last of two parts fails, the kernel reports the first as written, so that must be stored, and the record must stay whole. An append through the page cache
  has succeeded before its FSYNC arrives.
- **Large appends:** one of over 1 KiB had no execution window, since it may take any time to send, and the network could deliver it before the reset of its connection. It now has one that grows by 4 ms for each KiB.
  An interrupted append of 1 MiB can therefore take 6 s to return, and below 1.4 Mbit/s it is sent again with twice the window.
- **Test:** `test_abandoned_calls.py::test_*synchronous_append*`.
