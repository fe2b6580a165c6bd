# Backup coverage is judged by volume

**Problem.** The operator's evaluation configured two backup hosts with `shard_count = 2` and left `shard_index` at its default. 101 of 201 volumes got no dump, both runs
succeeded, and `status` said "healthy". Each host judged only the volumes that it had selected.

**Requirements.** The cell is unhealthy if a volume that is older than the last due run is in no host's run. That must also be an alert, and hold for 300,000 volumes, although `status`
has 1.5 s and Prometheus sees each node alone. New volumes, and hosts that run at different times, must raise no alarm.

| Option | Why not |
|---|---|
| `cell init` refuses a gap in the shards | It misses an edited `node.toml`, a retired host and a volume that a run skipped |
| `status` lists the volumes and asks each repository | 600 pages from the database on every call, and nothing for Prometheus |
| Each file server counts its volumes by the time of their last backup | A new stored time for each volume, and comparisons between machines' clocks. A server cannot know when another host's run is due, so new volumes would raise an alarm every night |
| The hosts record their runs in the location database | A run needs no majority today. Members of 0.4.1 exit at a new command, and a retired host must be forgotten |
| Each run reports the IDs that it has omitted, and `status` intersects them | Exact for any mix of shard counts, but up to 300,000 IDs from each host, and no PromQL rule can intersect them |

**Decision.** A run already lists the whole location database, to follow volumes that move. It now counts the listed volumes that it has not backed up, for each shard of its
shard count, including those of other hosts. A shard is uncovered if every host has omitted some of it. That is `min by (shard)` in PromQL and `find_uncovered_shards` in `status`.
No clock is involved: a volume counts from the first runs that have seen it. A host that stops running has its own problem after 30 hours, as before.

**Cost.** One pass over the listing in each run, and one number and three names for each shard in the supervisor's status. It was not measured with 300,000 volumes; what `status` reads
does not depend on their number.

**Limit.** Hosts with different shard counts are judged as separate sets, and the best set counts. Shards 0 of 2, 1 of 4 and 3 of 4 cover every volume but raise the alarm. The rule
never misses a volume that all hosts have omitted.

**Manual runs.** A manual `backup run` used to dump every volume into a sharded repository, where [no recovery looked](bugs/recovery-skips-manual-dump.md). It now takes the shard of the last nightly run.

**Test.** `test_backup_coverage.py`, `BackupCoverageTest`, and the alert's case in `test_alerts.py`.
