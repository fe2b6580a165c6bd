# An undeleted volume is purged after a vouch

Found by reading, during [a related fix](automatic-changes-hide-returned-entries.md), and then reproduced with a vouch and with a rollback.

**Symptom.** The location servers lose a `volume undelete`, and the volume's server is down until the former retention period ends. When it starts, it deletes the volume with its acknowledged writes.
The volume survives if that server runs during the recovery or starts within the period, or if the operator repeats the `volume undelete` within the period.

**Cause.** `advance_time` starts the removal of the obsolete entry, which gets a generation after the vouch. The database then refuses the server's cached entry.

**Fix.** Under rule version 4, a purge that falls due is an automatic change: the entry keeps its generation from before the vouch as `lost_generation`.
So the volume's server ignores the job while it has a later entry, and the database takes that entry. File servers have not changed. A requested `volume purge` is still final.
Commands of earlier versions replay as before, and all members apply the former rule while one of 0.4.0 is registered. The command that only advances the time now carries the rule version.

**Rejected.** The file server could recognize the job by `removal_generation` and fail it. But the database repeats a failed purge after an hour, and a file server may not undelete.

**Limits.** An undelete that no server of the volume has received is lost with the members that held it. A rollback is [covered since rule version 5](../rollback-evidence.md).

**Cost.** A new rule version. After a vouch, a purge waits while the volume's server holds a later entry that names an unregistered server, or has handed the volume to a server that is down.
By reading, `job cancel` then makes the purge proceed.

**Test.** `test_lost_location_changes.py::test_undeleted_volume_is_not_purged_while_its_server_is_down_after_a_vouch` and `test_removed_volume_is_purged_when_its_server_starts_after_a_vouch`, and `PurgeAfterVouchTest`.
Single runs with the programs of 0.4.0 covered a file server of that release, an upgrade between the removal and the vouch, and one old member. With that member, the volume was purged on both members alike.
