# A server scheduled the only copy of its volume for purging

Found by the independent test of the location database.

**Symptom.** After a move away and back during packet loss, the volume was unreadable and `status` said healthy.

**Cause.** A delayed poll delivered the first move's drop, which had no generation, after a report's reply had shown the second move.

**Fix.** A drop carries the generation of its reply, and never replaces a newer entry.

**Cost.** None.

**Test.** `test_uncertain_jobs.py::test_volume_that_moves_away_and_back_during_packet_loss_stays_online`. It meets the race only by chance, and passed
in its one run without the fix. The finder's 120 s script failed in 5 of 5 runs before, and passes now.
