# After a reinstallation, the first use of an unreleased volume hung

- **Found by** the independent test of the clients.
- **Symptom:** a mount had read a release. In the reinstalled cell that volume had none, and the first call waited indefinitely.
- **Cause:** the client had chosen the release view from the old location entry, and waited for a copy that has a release. Only a new owner of the name ended that wait.
- **Fix:** it also ends when the entry shows no release, and the client chooses the view again.
- **Cost:** none.
- **Test:** `test_cell_identity.py::test_first_read_succeeds_if_only_the_previous_installation_had_a_release`.
