# A caller chooses where a file server presents its token

Found by the independent test of the operator features.

**Symptom.** With the token of `file-2`, a `StageMove` for an unknown volume made `file-1` connect to a socket on another host. A thief also has the certificate of `file-2`, and would receive the token of `file-1`.

**Cause.** A pull stored `source.address` as the peer's address. Only `RegisterServer` refused another host.

**Fix.** The address counts only if its host is the known one, or none is known.

**Rejected.** Ignoring it always: a server that starts while no location server answers could then not continue a transfer.

**Test.** `test_server_token.py::test_source_address_cannot_name_another_host`.
