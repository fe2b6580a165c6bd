# A caller chooses where a file server presents its token

Found by the independent test of the operator features.

**Symptom.** With the token of `file-2`, a `StageMove` for an unknown volume made `file-1` connect to a socket on another host. A thief also has the certificate of `file-2`, and would receive the token of `file-1`.

**Cause.** A pull stored `source.address` as the peer's address. Only `RegisterServer` refused another host.

**Fix.** The address counts only if its host is the known one. Up to 0.7.0 it also counted if none was known, as after a start while no location server answers.
The entry cache now holds the file servers' addresses, and saves each no later than the entries that name its server.

**Rejected.** Ignoring it without that cache: a server that starts in an outage could then not continue a transfer.

**Test.** `test_server_token.py::test_source_address_cannot_name_another_host`.
