#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests. Each phase's output is in build/logs/.
# Usage: scripts/test.sh [--full] [release|debug]
# --full adds the linters, the sanitizers and the emulated kernels.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/phases.sh

is_full=false
if [[ ${1-} == --full ]]; then
  is_full=true
  shift
fi
preset=${1:-release}
export CELLFS_BIN_DIRECTORY=$PWD/build/$preset/bin

run_idle_phases() {
  $is_full || return 0
  run_phase asan-build chrt --idle 0 scripts/test_sanitized.sh asan --build-only
  run_phase tsan-build chrt --idle 0 scripts/test_sanitized.sh tsan --build-only
  run_phase lint chrt --idle 0 scripts/lint.sh
}

# Usage: run_sanitizer_phase asan|tsan
run_sanitizer_phase() {
  $is_full || return 0
  wait_for_phase "$1-build"
  run_phase "$1" scripts/test_sanitized.sh "$1"
}

# A test mostly waits. A server starts a thread for each CPU, so a large set only adds work.
run_pytest_phase() {
  run_phase pytest scripts/run_pytest.sh $((2 * $(nproc))) 8 -m 'not time_limit' \
    --ignore tests/fault/test_campaign.py
}

# It is the longest phase, and takes over the CPUs of both.
run_tsan_phase() {
  wait_for_phase pytest
  wait_for_phase ctest
  run_sanitizer_phase tsan
}

# A round's load is open loop and needs two CPUs, so it must not compete with other tests.
run_campaign_phases() {
  run_phase campaign scripts/run_pytest.sh $(($(nproc) / 3)) "$(nproc)" \
    -m 'not time_limit' tests/fault/test_campaign.py
  run_sanitizer_phase asan
}

# Usage: run_kernel_phase VERSION PACKAGE
run_kernel_phase() {
  $is_full || return 0
  CELLFS_KERNEL=$2 run_phase "linux-$1" scripts/test_kernel.sh --short
}

# It follows the emulated machines on their CPUs.
run_ctest_phase() {
  ! $is_full || wait_for_phase linux-6.1
  ! $is_full || wait_for_phase linux-6.12
  run_phase ctest ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure \
    --timeout 1800
}

rm -rf "$log_directory"
mkdir -p "$log_directory"
package_lists=(build test)
! $is_full || package_lists+=(lint kernel-test)
run_phase packages scripts/install_packages.sh "${package_lists[@]}"
run_phase build scripts/build.sh "$preset" all
# This also compiles the test modules, which every worker would otherwise do at once.
run_phase collection /usr/bin/python3 -m pytest --collect-only -qqq
grep --quiet 'passed$' "$log_directory/build.result" || summarize_phases

cpu_count=${#allowed_cpus[@]}
start_phases 0 "$cpu_count" run_idle_phases
if ((cpu_count >= 24)); then
  campaign_cpu_count=$((cpu_count * 3 / 8))
  cell_cpu_count=$((cpu_count - campaign_cpu_count - 4))
  start_phases 0 "$cell_cpu_count" run_pytest_phase
  start_phases "$cell_cpu_count" 2 run_kernel_phase 6.1 linux-image-amd64
  start_phases $((cell_cpu_count + 2)) 2 run_kernel_phase 6.12 linux-image-6.12-amd64
  start_phases "$cell_cpu_count" 4 run_ctest_phase
  start_phases 0 $((cell_cpu_count + 4)) run_tsan_phase
  start_phases $((cell_cpu_count + 4)) "$campaign_cpu_count" run_campaign_phases
else
  run_kernel_phase 6.1 linux-image-amd64
  run_kernel_phase 6.12 linux-image-6.12-amd64
  run_ctest_phase
  run_campaign_phases
  run_pytest_phase
  run_tsan_phase
fi
wait_for_background_phases

sync # Otherwise the writeback of the earlier tests' files would delay the servers' commits.
run_phase time-limits scripts/run_pytest.sh $((cpu_count / 8)) 8 -m time_limit -k 'not overload'
run_phase overload scripts/run_pytest.sh 1 "$cpu_count" -m time_limit -k overload
summarize_phases
