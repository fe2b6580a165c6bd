# `fchmod` returned `EINTR` and then took effect

**Found by:** The independent record of clients' requests.

**Symptom:** With the server down and a write queued, a handled `SIGINT` ended `fchmod` with `EINTR`. After the restart, the file had the new mode.

**Cause:** The change was attached to the queued write, and the request did not count it as sent. `futimens` takes the same path.

**Fix:** The request counts it, so the caller waits 6 s for the result and then gets `ETIMEDOUT`.

**Test:** `tests/fault/test_delayed_mutations.py::test_fchmod_that_accompanies_a_queued_write_gets_no_eintr`.
