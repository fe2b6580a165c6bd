# Expected failures that can fail

The 67 tests of open bugs accepted any exception. A review of the design ran 57 of them without any cellfs program, and pytest exited with 0.
So a broken setup, a hang or a crashed server counted as the known bug.

| Option | Verdict |
|---|---|
| `raises=AssertionError` | `wait_until` and `run_cellfs` fail by assertion, so timeouts and failed commands would still count |
| A function that takes the condition | Strict, but it loses pytest's display of the compared values, and does not cover a call that must not raise |
| A block that converts any failure inside it | A helper's timeout inside the block would count |
| A block that converts only its own `assert` statements, and named error numbers | Chosen. The traceback shows whether the assertion is in the block or in a function that it called |

The block is harmless in a test without the marker, so a passing and a failing test can share a function. `tests/tools/test_known_issues.py` checks ten outcomes.
The cell fixtures also fail if a supervisor logged that its server died of `SIGSEGV`, `SIGABRT`, `SIGBUS`, `SIGFPE` or `SIGILL`. Before, only messages of failed invariants and sanitizers did.

With an empty program directory, no test is an expected failure any more. The 164 that pass check documents, alert rules, patches, a Samba recipe and the tests' own checkers.

A test with `is_race` may still pass. Making it strict would fail CI whenever the race is missed.
