# A server opened two copies of one disk

**Found by** the independent test of the operator's tools.

**Symptom.** `data_directories` listed a disk and its copy. Both served, and after the next restart both counted as rolled back.

**Cause.** They shared one record of their position, and nothing compared store IDs.

**Fix.** The server refuses to start, and names both directories.

**Limits.** A copy that takes over 5 s to open is not compared.

**Test.** `test_confused_disks.py::test_server_refuses_two_copies_of_one_disk`.
