#!/usr/bin/env bash
# Installs what is missing, builds, and runs a short version of the main job on a local cell.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh
directory=$(mktemp --directory --tmpdir cellfs-demo-XXXXXX)
trap 'rm -rf "$directory"' EXIT
build/release/bin/cellfs-load run bench/workloads/demo.toml --directory "$directory/cell" \
  --output build/demo.json

cat <<TEXT

The full result is in build/demo.json. To keep a cell and mount it:

  export PATH="$PWD/build/release/bin:\$PATH"
  cellfs cluster up ~/cell
  export CELLFS_CONFIG=~/cell/admin.toml
  mkdir ~/mnt && cellfs mount ~/mnt

To stop it: cellfs unmount ~/mnt && cellfs cluster down ~/cell
TEXT
