# An open file of an old release gave `ESTALE`

- **Found by** the independent tests of the clients, of overload and of standbys.
- **Symptom:** reads failed, and a program got SIGBUS, while the only server with that release restarted, or after two servers were drained.
- **Cause:** a copy without the release ended the read although another was only unreachable. Holds went to the volume's former server, and their errors were ignored.
- **Fix:** an open file waits for every listed copy that has not denied having the release. A failed hold looks the volume up, as does a read that has waited 4 s.
- **Cost:** such a read waits for a dead server until that is removed from the volume.
- **Tests:** `CallsTest.OpenFileWaitsForTheUnreachableCopyThatMayRetainItsRelease`, `test_release_visibility.py`.
