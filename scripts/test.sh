#!/usr/bin/env bash
# Installs what is missing, builds, and runs the tests.
# Usage: scripts/test.sh [release|debug|asan|tsan] [PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:-release}
scripts/install_packages.sh build test
scripts/build.sh "$preset" all
ctest --test-dir "build/$preset" --parallel "$(nproc)" --output-on-failure
# Each test runs a whole cell, so it gets several cores.
CELLFS_BIN_DIRECTORY=$PWD/build/$preset/bin \
  /usr/bin/python3 -m pytest --numprocesses "$((($(nproc) + 5) / 6))" "${@:2}"
