#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
# Usage: scripts/test.sh [release|debug]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:-release}
scripts/install_packages.sh build test
scripts/build.sh "$preset" all
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure

export CELLFS_BIN_DIRECTORY=$PWD/build/$preset/bin
# Each test runs a whole cell, so it gets several cores. Those with time limits get them all.
/usr/bin/python3 -m pytest --numprocesses "$((($(nproc) + 3) / 4))" -m 'not time_limit'
sync # Otherwise the writeback of the earlier tests' files would delay the servers' commits.
/usr/bin/python3 -m pytest -m time_limit
