# An outdated primary served after a vouch, although no file server had restarted

Found by the independent test of the operator's tools.

**Symptom.** A vouch lost a failover. The former primary served its older copy, and the acknowledged writes were only in a removed volume.

**Cause.** The former primary had been proposing an eviction since the majority was lost, so that committed first. Any change after the vouch made the database refuse the
[lost entry](vouch-leaves-obsolete-entries.md). A read-only copy's report of its release did the same.

**Fix.** A proposal names the last vouch that its server knows, and is refused after a later one. The server [then needs the other copy](vouch-after-restart.md).
Reports of releases and changes of temporary copies keep the entry's generation from before the vouch, and servers compare that.

**Cost.** None beyond that of the other fix.

**Test.** `test_lost_location_changes.py`: `test_outdated_copy_does_not_serve_after_a_vouch[*-pause]` and `test_report_of_a_read_only_copy_does_not_displace_a_lost_move`.
