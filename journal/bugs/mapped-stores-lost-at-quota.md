# A program that mapped a file near the quota exited with 0 and left zeros

Found by an independent test of everyday programs.

**Symptom.** A program extended a file with `ftruncate` and filled it through a mapping, as `numpy.memmap` and mold do. Beyond the quota the file had zeros.

**Cause.** The server refused the write-back. Only `msync` or a later `close` reports that, and such programs call neither.

**Fix.** Write-backs get a bounded overdraft, and a fault on a hole of a full volume raises `SIGBUS`. See [the exclusive lease](../exclusive-lease.md#the-quota).

**Cost.** A volume can exceed its quota, and reading a hole through a read-write mapping fails in a full volume.

**Test.** `test_mount_mapping_quota.py`.
