# A refused move to the trash can leave its copy

Found by the independent check of clients' records. **Open.**

**Symptom.** A move to the trash in another volume was refused after its copy, while the trash's server was paused for 9 s. The copy stayed, and the next attempt gave `EEXIST`. The original was intact.

**Cause.** `TreeBuilder::remove_entries` gives each removal 5 s, and nothing repeats it.

**Not tried.** Waiting without a limit would hold the kernel's lock for renames, even after an interrupt. A removal in the background needs an owner that outlives the request.

**Test.** `test_trash_faults.py::test_refused_move_removes_its_copy_after_an_outage`, an expected failure.
