# `restore-cell` replaced a primary that had survived

Found by `test_open_file_outlasts_a_restart_without_the_database`, which failed once in 25 runs after the volume controller had made adoptions faster.

**Symptom.** After the loss of the location database and a restart of a volume's server, `restore-cell` restored the volume from its standby. Open files got `ESTALE`, and the primary's copy became a removed volume.

**Cause.** A restarted primary with a standby is offline until the imported database adopts it. The command waited only for the adoption of online copies, so its restore raced with this one's.
An adoption used to take at least 100 ms, so the wait for `root.cell` had hidden the race.

**Fix.** It also waits for every stored read-write copy that the imported entry accepts.

**Test.** That test. It does not force the order.
