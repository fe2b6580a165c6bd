# A blocked signal ended a call

- **Found by** the independent test of the clients.
- **Symptom:** a process had a blocked SIGHUP pending. While its `open` waited for a server, a handled SIGALRM made it fail with `EINTR`.
- **Cause:** after an interrupt, the mount looked for a pending termination signal, and counted blocked ones too.
- **Fix:** one function reads those signals without the blocked ones, for all three checks.
- **Test:** `test_abandoned_calls.py::test_blocked_termination_signal_does_not_end_a_call`.
