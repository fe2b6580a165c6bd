#!/usr/bin/env bash
# Runs the integration tests and a round of mixed faults on programs built with a sanitizer.
# The asan preset includes UBSan, and also runs the fuzz targets.
# Usage: scripts/test_sanitized.sh asan|tsan [--build-only | PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:?expected asan or tsan}
shift
scripts/install_packages.sh build test
scripts/build.sh "$preset" fault_campaign cellfs-call-methods pam_cellfs cellfs_wall_clock_layer
[[ $preset != asan ]] || scripts/build.sh asan parser_fuzzer
[[ ${1-} != --build-only ]] || exit 0
status=0
if [[ $preset == asan ]]; then
  ctest --test-dir build/asan --parallel "$(nproc)" --output-on-failure -R '^fuzz_' || status=$?
fi

# Reports go to files, because tests kill some programs and expect others to fail.
report_directory=$(mktemp --directory)
trap 'rm -r "$report_directory"' EXIT
chmod 1777 "$report_directory" # Some mounts run as other users.
export ASAN_OPTIONS=log_path=$report_directory/report
# libfuse frees its copy of the mount's path only when it unmounts that path itself.
echo 'leak:fuse_session_mount' >"$report_directory/suppressions"
export LSAN_OPTIONS=suppressions=$report_directory/suppressions:print_suppressions=0
export UBSAN_OPTIONS=$ASAN_OPTIONS:print_stacktrace=1
export TSAN_OPTIONS=$ASAN_OPTIONS:exitcode=0:suppressions=$PWD/tests/tsan_suppressions.txt

export CELLFS_BIN_DIRECTORY=$PWD/build/$preset/bin
if (($# == 0)); then
  # The round's load is open loop, so it must not compete with other tests.
  scripts/run_pytest.sh 1 8 'tests/fault/test_campaign.py::test_scenario_has_no_violation[mixed]' ||
    status=$?
  # Time limits, and the rates that saturate exactly one server, assume the speed of a release build.
  set -- tests/integration -m 'not time_limit' --ignore tests/integration/test_load_placement.py
fi
scripts/run_pytest.sh "$(nproc)" 4 "$@" || status=$?
awk -f tests/sanitizer_reports.awk "$report_directory"/* || status=1
exit "$status"
