#!/usr/bin/env bash
# Installs what is missing and builds into build/PRESET/bin/.
# Usage: scripts/build.sh [release|debug|asan|tsan] [TARGET...]
# The default target is `programs`. `all` adds the tests and benchmarks.
# `scripts/build.sh optimized` builds the programs of the packages: see build_optimized.sh.
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:-release}
[[ $preset != optimized ]] || exec scripts/build_optimized.sh "${@:2}"
scripts/install_packages.sh build
[[ -f build/$preset/build.ninja ]] || cmake --preset "$preset"
targets=("${@:2}")
ninja -C "build/$preset" "${targets[@]:-programs}"
