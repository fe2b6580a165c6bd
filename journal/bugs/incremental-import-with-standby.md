# No incremental OpenAFS dump applied to a volume with a standby

Found by the independent test of standbys.

**Symptom.** The import failed with "snapshot 2 cannot follow epoch 1026".

**Cause.** The restore evicts the standby, which raises the epoch after the tool has numbered the stream's snapshot.

**Fix.** The server raises the snapshot's ID to the epoch.

**Cost.** None.

**Test.** `test_import_afs_repeats.py::test_incremental_dump_applies_to_a_volume_with_a_standby`.
