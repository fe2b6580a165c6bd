# A rotation of the signing key made a rollback lose revocations

Found by the test of the fix that returns users after a vouch or a rollback.

**Symptom.** A disabled user was accepted again, and a new user was lost.

**Cause.** The records' MACs were keyed with the signing key alone, and a member that had started with another key dropped them.

**Fix.** Each record has a second MAC, keyed with the authority's key, and either suffices. Signatures were rejected: a member would compute one for every record that it sends to every server.

**Cost.** 16 bytes for each record. A holder of `ca.key` and a server's token can forge a returned record. Records are still dropped if both keys have changed.

**Test.** `test_rollback_without_evidence.py::test_revocation_outlasts_a_rollback_during_a_key_rotation`.
