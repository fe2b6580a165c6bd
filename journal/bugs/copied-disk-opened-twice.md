# A server opened two copies of one disk

**Found by** the independent test of the operator's tools.

**Symptom.** `data_directories` listed a disk and its copy. Both served, and after the next restart both counted as rolled back.

**Cause.** They shared one record of their position, and nothing compared store IDs.

**Fix.** The server refuses to start, and names both directories.

**Second fix.** The independent test of that fix mounted an older copy at a missing directory of a running server, which took the current disk's volumes offline.
A partition that opens after the start is now compared too, and is closed again.

**Test.** `test_confused_disks.py::test_server_refuses_two_copies_of_one_disk` and `test_running_server_refuses_an_older_copy_of_its_disk`.
