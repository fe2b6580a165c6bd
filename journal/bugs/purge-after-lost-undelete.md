# An undeleted volume is purged after a vouch (open)

Found by reading, during [a related fix](automatic-changes-hide-returned-entries.md), and then reproduced with a vouch and with a rollback.

**Symptom.** The location servers lose a `volume undelete`, and the volume's server is down until the former retention period ends. When it starts, it deletes the volume with its acknowledged writes.
The volume survives if that server runs during the recovery or starts within the period, or if the operator repeats the `volume undelete` within the period.

**Cause.** `advance_time` starts the removal of the obsolete entry, which gets a generation after the vouch. The database then refuses the server's cached entry.

**No fix was tried.** Deferring the purge until the volume's server has returned its entries changes a rule of the state machine, and no time was left to test that.

**Test.** `test_lost_location_changes.py::test_undeleted_volume_is_not_purged_while_its_server_is_down_after_a_vouch`, expected to fail.
