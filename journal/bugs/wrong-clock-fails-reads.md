# One server's wrong clock failed reads and commands

Found by the independent record of clients' requests.

**Symptom.** With one of four copies two days ahead, 8 of 40 downloads of a release failed with "the token expired", and one mount got `EACCES` for every read.
One such location server of five failed 5 of 40 commands.

**Cause.** Both clients took one server's refusal as final.

**Fix.** If the token is valid by the client's own clock, the other copies or members are asked. The refusal stands when no responsive copy is left, or a majority of members agree.
A read-write volume has one server, so its refusal still stands at once.

**Cost.** A client whose own clock is behind makes a few more calls before it reports the expiry.

**Test.** `test_wrong_clocks.py`.

**Second find.** The independent test of that fix saw 5 of 16 downloads over slow links still fail. The other copies had 10 s from the refusal, although their bytes were arriving.
The refusal now sets no deadline, so the read's own timeout applies. `test_slow_transfers.py::test_slow_read_succeeds_after_a_copy_with_a_wrong_clock_refused_it` shows it.
