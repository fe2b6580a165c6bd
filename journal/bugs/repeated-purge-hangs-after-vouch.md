# A repeated purge makes no progress after a vouch

Found by the independent test of [rule version 4](purge-after-lost-undelete.md); the former rule has it too.

**Symptom.** A vouch lost the completed purge of a volume with a standby. `volume purge` was repeated while both servers were down. Its job had not ended 78 s after their start.

**Cause, by reading.** A requested purge is final, so the database refuses the report of the lost one. The entry has an in-sync standby and the primary has no copy, so `awaits_standby_step` plans nothing.

**Fix.** A purge does not wait for the pair if its server has no copy.

**Test.** `test_lost_location_changes.py::test_purge_of_a_pair_ends_although_a_vouch_has_lost_an_earlier_one`.
