#!/bin/bash
# Usage: mount_cell.sh up|down STATE_DIR
#
# Runs a cell with one file server in a private network namespace, and mounts one volume twice, at
# STATE_DIR/mount1 and STATE_DIR/mount2, for a file system benchmark. Requires root.
#
# Environment:
#   SERVER_CPUS           CPU list of the servers (default: all)
#   CLIENT_CPUS           CPU list of the mounts (default: all)
#   CELLFS_BIN_DIRECTORY  default: build/release/bin
#   MOUNT_SETTINGS        TOML text for the section [mount]
set -euo pipefail

if [[ $# -ne 2 || ! $1 =~ ^(up|down)$ ]]; then
    echo "usage: $0 up|down STATE_DIR" >&2
    exit 2
fi
state_directory=$(realpath -m "$2")
all_cpus=$(cat /sys/devices/system/cpu/online)
cellfs=${CELLFS_BIN_DIRECTORY:-$(dirname "$0")/../build/release/bin}/cellfs
namespace=cellfs-$(cksum <<<"$state_directory" | cut -d' ' -f1)
export CELLFS_CONFIG=$state_directory/cell/admin.toml

# Usage: run_cellfs CPU_LIST ARGUMENT...
run_cellfs() {
    nsenter "--net=/run/netns/$namespace" taskset -c "${1:-$all_cpus}" "$cellfs" "${@:2}" >&2
}

start_cell() {
    local name
    ip -netns "$namespace" link set lo up
    run_cellfs "${SERVER_CPUS:-}" cluster up "$state_directory/cell" --file-servers 1 --location-servers 1
    printf '\n[mount]\n%s\n' "${MOUNT_SETTINGS:-}" >>"$CELLFS_CONFIG"
    run_cellfs "" volume create bench
    for name in mount1 mount2; do
        mkdir "$state_directory/$name"
        run_cellfs "${CLIENT_CPUS:-}" mount "$state_directory/$name" --volume bench \
            --cache-directory "$state_directory/$name.cache"
    done
}

stop_cell() {
    local name
    for name in mount1 mount2; do
        run_cellfs "" unmount --force "$state_directory/$name" || true
    done
    run_cellfs "" cluster down "$state_directory/cell" || true
    ip netns delete "$namespace"
}

if [[ $1 == up ]]; then
    mkdir "$state_directory"
    ip netns add "$namespace"
    echo "$namespace" >"$state_directory/namespace"
    trap stop_cell EXIT
    start_cell
    trap - EXIT
else
    stop_cell
fi
