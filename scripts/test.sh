#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
# Usage: scripts/test.sh [release|debug [COMMAND...]]
# COMMAND gets the CPU time that the tests without time limits leave idle, and must succeed.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:-release}
scripts/install_packages.sh build test
scripts/build.sh "$preset" all
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure

background_command=("${@:2}")
chrt --idle 0 "${background_command[@]:-true}" &
background_pid=$!
trap wait EXIT

export CELLFS_BIN_DIRECTORY=$PWD/build/$preset/bin
# Each test runs a whole cell, so it gets several cores. Those with time limits get them all.
/usr/bin/python3 -m pytest --numprocesses "$((($(nproc) + 3) / 4))" -m 'not time_limit' \
  --dist loadgroup # The default gives one worker a run of consecutive tests, such as all long rounds.
wait "$background_pid"
sync # Otherwise the writeback of the earlier tests' files would delay the servers' commits.
/usr/bin/python3 -m pytest -m time_limit
