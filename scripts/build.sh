#!/usr/bin/env bash
# Installs what is missing and builds into build/PRESET/bin/.
# Usage: scripts/build.sh [release|debug|asan|tsan] [TARGET...]
set -euo pipefail
cd "$(dirname "$0")/.."

preset=${1:-release}
scripts/install_packages.sh build
[[ -f build/$preset/build.ninja ]] || cmake --preset "$preset"
ninja -C "build/$preset" "${@:2}"
