#!/usr/bin/env bash
# Fills build/optimized/bin/ with the release programs and a file server that has link-time and
# profile-guided optimization. The profile comes from a local cell that runs for about a minute.
# Usage: scripts/build.sh optimized [FURTHER_RELEASE_TARGET...]
set -euo pipefail
cd "$(dirname "$0")/.."

copy_other_programs() {
  find build/release/bin -type f ! -name cellfs-fileserver -exec cp -ft "build/$1/bin" {} +
}

scripts/install_packages.sh build optimize
scripts/build.sh release programs "$@"
scripts/build.sh instrumented cellfs-fileserver
copy_other_programs instrumented

training_directory=$(mktemp --directory)
trap 'rm -rf "$training_directory"' EXIT
LLVM_PROFILE_FILE=$training_directory/%p.profraw build/instrumented/bin/cellfs-load run \
  bench/workloads/training.toml --directory "$training_directory" --server-cpus 0
llvm-profdata-19 merge --output build/instrumented/training.profdata "$training_directory"/*.profraw

rm -rf build/optimized # Ninja does not know that the objects depend on the profile.
cmake --preset optimized
ninja -C build/optimized cellfs-fileserver
copy_other_programs optimized
