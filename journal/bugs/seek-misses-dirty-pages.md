# `SEEK_DATA` missed the dirty pages of a mapping

**Found by** the independent test of the mount. `cp` of a file that was filled through a mapping, before `msync`, made a copy of zeros.

**Cause.** The mount asked the server for the next data while the kernel still held the dirty pages.

**Fix.** It purges those pages first.

**Cost.** `SEEK_DATA` and `SEEK_HOLE` drop the kernel's pages of a file that is open read-write.

**Test.** `test_seek_finds_data_in_a_dirty_page`.
