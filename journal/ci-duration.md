# The duration of CI

`.ci/run` took 52 minutes on 32 cores, most of which were idle. It reserved four cores for each test and ran every suite in sequence. No phase was timed.

## What the tests need

These runs shared the machine with builds, so their CPU times are upper bounds.

| Suite | Tests | Sum of durations, s | CPU time, s | Cores per running test |
|---|--:|--:|--:|--:|
| Release build, without the campaign and the time limits | 1,628 | 7,985 | 2,125 | 0.27 |
| Campaign rounds | 28 | about 1,200 | 1,244 | 1.0 |
| ASan, integration tests | 779 | 3,371 | 1,690 | 0.5 |
| TSan, integration tests | 779 | 5,235 | 2,615 | 0.5 |
| One sanitized round | 1 | 45 to 58 | 115 to 132 | over 2 |

The tests mostly wait for leases and timeouts. One waits 300 s for the product's limit on a check without progress, which is the floor of its phase.

## The design

`scripts/test.sh` splits 32 CPUs three ways, and each part runs its phases in sequence. The sanitizer builds and the linters take idle time on all CPUs.

| CPUs | Phases |
|--:|---|
| 16 | pytest on 32 workers, then TSan on 20, with the 4 CPUs below |
| 12 | The campaign on 4 workers, then ASan on 12 |
| 4 | Linux 6.1 and 6.12, then `ctest` |
| All, afterwards | The tests with time limits on four sets of 8 CPUs, then the overload tests alone |

| Change | Gain |
|---|---|
| Two workers per CPU, not one per four | The 7,985 s take about 1,000 s on 8 workers. On 32, the phase is bound by its test of 300 s. With 10 workers on 4 busy CPUs, no test failed by chance |
| The longest tests first (`tests/durations.txt`) | Four tests take 144 to 300 s. In alphabetical order they start in the first half, which adds up to 2 minutes (estimated) |
| Six consecutive tests share a module's cell | 81 s of CPU time became 49 s for 20 tests under TSan (one run each). Handing out tests singly had started a cell of 14 processes for nearly each |
| Emulated machines and `ctest` on their own CPUs | Their 155, 205 and 80 s leave the critical path |
| clang-tidy is cached by its input | The linters take 9,700 s of CPU time without the cache. Scanning the includes for the cache keys takes 23 s |
| Test modules are compiled before the workers start | 56 workers doing so at once took all CPUs for 15 s. Once takes 2 s |
| Each worker has its own network, mount and PID namespaces | Not for speed: ports, mount tables and scans of `/proc` no longer depend on other tests, and nothing outlives a run |
| Each worker has its own session | See the first wrong guess below |

Sanitized rounds run before their integration tests, not among them, because an open-loop load turns a shortage of CPU time into a violation.
Two workers per CPU are too many under ASan: on CPUs that builds also used, 2 of 779 tests failed, both with servers or clients that got no CPU time.

## The first whole run

It took 32 minutes, with nearly empty caches, and other work had the machine for its second half. One test hung for 3 minutes, and four phases failed on real defects.
It preceded the sharing of cells, the sanitizers' sets of 4 CPUs (then 8 and 12) and the move of `ctest`.

| Phase | Duration, s | CPU time, s |
|---|--:|--:|
| Packages and release build | 170 | 2,613 |
| ASan and TSan builds | 328, 107 | 3,941, 2,632 |
| Linters | 1,104 | 9,702 |
| pytest, with the hang | 529 | 3,224 |
| Campaign | 308 | 1,244 |
| ASan, TSan | 347, 533 | 3,009, 5,102 |
| Linux 6.1, 6.12 | 155, 205 | 216, 274 |
| `ctest` | 80 | 153 |
| Time limits, overload | 26, 201 | 58, 380 |

## The second whole run

It took 18 minutes on a quiet machine, with most objects cached, but half of clang-tidy's results missing. That cost 7,136 s of CPU time beside the sanitizers.
The critical path was the build (70 s), pytest (339 s), TSan (442 s), and the timed tests (241 s). TSan then got the 4 CPUs that `ctest` leaves idle.
The overload tests, which run one at a time, are the next thing to shorten.

It failed on one leak report. A mount that ended while an invalidation waited for the kernel's entries to expire left that task, and with it the client's state, alive.
A shutdown now awaits such waits, and an unmount ends them. An unmount during a remote `acl set` leaked in 4 of 4 runs before, and in 0 of 4 after.

## Wrong guesses and failures

- I expected `SCHED_IDLE` to make a whole test run harmless. With `sched_autogroup_enabled`, Linux shares the CPUs among sessions first, and a local cell's supervisors and servers
  each start one. Priorities only order the processes of one session, and all pytest workers together had the weight of one server. So CPU sets separate the phases.
- A clean checkout crashed in `backup run`. ccache 4.7 hashes the preprocessor's output and then runs the compiler, so a header that was edited in between, in another checkout,
  had stored the new object under the old key. I first suspected a use after free. A compiler wrapper that edits the header reproduces it every time, and never in ccache's depend mode,
  which the presets now use. That mode loses the hits after an edit of comments, which were 18% of all hits.
- pytest-xdist 3.1 hung after it had replaced a crashed worker under `loadgroup`. A crashed worker now ends the run.
- The emulated machine mounted its disk on `/var/tmp`, which hid a repository below that directory.
- A test that starts a command while it has a file open on a frozen mount waits in `vfork`, where no timeout reaches it. pytest now prints the stacks after 420 s.
- `--dist load` gives each worker a long run of consecutive tests, so one worker once got nearly all campaign rounds.

## The planted defects are not in CI

`scripts/check_mutations.sh` makes nine checks. Each needs a build and at least one round of 31 to 44 s, and some need several rounds, because only about half produce their race.
That is 5 to 9 minutes of rounds on three CPUs, and up to 7 minutes for one unlucky check alone, while no CPUs are free for that long. With ten attempts, each such check would also fail by chance about once in 1,000 runs.
CI checks that each patch applies.
