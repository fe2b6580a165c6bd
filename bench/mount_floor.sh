#!/bin/bash
# Usage: mount_floor.sh up|down STATE_DIR
#
# Like mount_cell.sh, with two mounts of one local directory through cellfs-fuse-floor.
set -euo pipefail

if [[ $# -ne 2 || ! $1 =~ ^(up|down)$ ]]; then
    echo "usage: $0 up|down STATE_DIR" >&2
    exit 2
fi
if [[ $1 == down ]]; then
    exec umount "$2/mount1" "$2/mount2"
fi
mkdir "$2" "$2/source" "$2/mount1" "$2/mount2"
ulimit -n hard
for name in mount1 mount2; do
    taskset -c "${CLIENT_CPUS:-$(</sys/devices/system/cpu/online)}" \
        "${CELLFS_BIN_DIRECTORY:-$(dirname "$0")/../build/release/bin}/cellfs-fuse-floor" \
        "$2/source" "$2/$name"
done
