# A change of a name or setting waited for the volume's former server

Found by the independent record of clients' requests.

**Symptom.** If a move ended during `volume set`, the command took 10 s, or exited with 3 under a shorter timeout. `rename` and `remove` share the code.

**Cause.** A server that has dropped the entry answers busy, like one that has not received it yet. The command looked the volume up again only after 10 s.

**Fix.** It does so after 1 s of busy replies. An admitted call still gets 10 s.

**Cost.** One lookup a second while a server is busy.

**Test.** `test_volume_names.py::test_change_of_settings_follows_a_move_that_ends_meanwhile`.
