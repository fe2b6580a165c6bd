# Idle sockets delayed the control channel

Found by the independent test of overload.

**Symptom.** With 4,000 idle sockets on the control port, every `cellfs server status` timed out.

**Cause.** Each one caused an eviction. Evictions are limited to 800 a second, so the operator waited in the kernel's accept queue.

**Fix.** At the limit, the accepting thread refuses a socket that has sent nothing, without an eviction.

**Cost.** At the limit, a client that needs over a second to send its first bytes must connect again.

**Test.** `test_overload.py::test_backlog_of_idle_connections_is_refused_without_evictions`.
