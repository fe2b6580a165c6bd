# Commands aborted on an output path that they could not search

Found by the independent test of access control and administration.

**Symptom.** `key add` and `volume dump` died of SIGABRT.

**Cause.** `std::filesystem` threw inside a coroutine, where the command could not catch it.

**Fix.** A terminate handler reports any `std::system_error`, and exits with 1.

**Cost.** None.

**Test.** `test_command_reports.py::test_unreachable_output_path_is_an_error`.
