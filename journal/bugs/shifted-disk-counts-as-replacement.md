# A disk in the directory of an absent one counted as its replacement

**Found by** the independent test of the operator's tools.

**Symptom.** One disk was absent at a boot, and the next was mounted in its place. `restore-server` restored the absent disk's volumes from the backup, and the current contents later became removed volumes.

**Cause.** Any healthy partition in a store's directory counted as its replacement.

**Fix.** None counts while the server has an unusable directory without a registered store, or a store outside its registered directory.

**Limits.** The shift goes unnoticed if the vacated directory has the registration of a disk that was replaced earlier. No store records where it was formatted.

**Test.** `test_confused_disks.py::test_disk_in_the_directory_of_an_absent_one_is_no_replacement`.
