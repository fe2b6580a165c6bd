# Unrelated processes delayed the scan for `O_PATH` descriptors

- **Found by** the independent test of [the scan of new processes](parent-of-moved-directory.md), which caused it.
- **Symptom:** after a program had forked 100 workers with 1,000 descriptors each, `..` of another program's `O_PATH` descriptor missed a remote move.
- **Cause:** the next scan waited 20 times the CPU time of the last, which included every new process of the machine. The lease lapsed meanwhile.
- **Fix:** new processes wait in a queue. Each scan spends 50 ms of CPU time on it, the newest first, and that time delays no scan.
- **Cost:** up to about 5% more of one thread.
- **Still open:** behind a long queue, an inherited descriptor is found late. With 15 cells on four CPUs beside several runs of the test below, 6 of 10 inherited descriptors missed a move,
  and 2 of 10 others. Without those processes, none did. So that test runs alone.
- **Test:** `test_working_directories.py::test_descriptors_of_unrelated_processes_do_not_hide_a_path_descriptor`. `test_descriptors_of_newer_processes_*` is expected to fail.
- **Rejected, by reasoning:** scanning the children of known holders first. A child has another parent once its own has exited, and until then the parent's descriptor pins the directory.
