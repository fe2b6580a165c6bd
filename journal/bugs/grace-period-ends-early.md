# A removed open file was deleted after a late start

Found by the independent record of requests.

**Symptom.** File servers started over 20 s before the location majority. A volume with a standby then served, a client removed a file, and a mount
that had it open got `ESTALE`.

**Cause.** The grace period began when the partition opened, and ended while the volume still refused calls.

**Fix.** It begins again whenever a stored volume starts to serve.

**Cost.** Removed files keep their space for 20 s after a repair or `undelete` too.

**Test.** `test_standby_retention.py::test_open_file_survives_its_removal_if_the_majority_starts_last`.
