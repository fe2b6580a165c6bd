# The duration of CI

`.ci/run` took 25 minutes on 32 cores, most of which were idle during the Python tests. No whole run was timed for these changes.

| Change | Reason |
|---|---|
| `--dist loadgroup` | pytest-xdist 3.1 first gives each worker a quarter of its share as one run of consecutive tests. With 630 tests and 8 workers that is 19 tests, so one worker got nearly all campaign rounds, at 30 s or more each. `loadgroup` hands out tests singly. It costs more starts of the cells that a module shares. |
| Lint and the sanitizer builds run beside the Python tests, under `SCHED_IDLE` | They need only CPU time, and those tests mostly wait. They end before the tests with time limits begin. |

The ASan and TSan tests still run one after the other. Each already has one worker for four cores.
