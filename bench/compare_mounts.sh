#!/bin/bash
# Usage: compare_mounts.sh BENCHMARK SCALE ROUND_TRIP_MS SYSTEM_SCRIPT...
#
# Runs `BENCHMARK DIR --second-mount DIR2 --scale SCALE` on each system in turn. A SYSTEM_SCRIPT has
# the interface of mount_cell.sh. A ROUND_TRIP_MS other than 0 delays all traffic. Requires root.
set -euo pipefail

if (($# < 4)); then
    echo "usage: $0 BENCHMARK SCALE ROUND_TRIP_MS SYSTEM_SCRIPT..." >&2
    exit 2
fi
readonly benchmark=$1 scale=$2 round_trip_ms=$3

# Usage: measure_system SYSTEM_SCRIPT. Runs in a subshell, whose exit stops the system.
measure_system() (
    script=$1
    directory=$(mktemp -d)
    trap '"$script" down "$directory/state" >&2; jobs -p | xargs -r kill 2>/dev/null || true
           rm -rf "$directory"' EXIT
    "$script" up "$directory/state" >&2
    if [[ $round_trip_ms != 0 ]]; then
        mkfifo "$directory/ready"
        "$(dirname "$0")/delay_loopback.py" "$(<"$directory/state/namespace")" "$round_trip_ms" \
            >"$directory/ready" &
        read -r <"$directory/ready"
    fi
    printf '%s ' "${script##*/}"
    taskset -c "${CLIENT_CPUS:-$(</sys/devices/system/cpu/online)}" "$benchmark" \
        "$directory/state/mount1" --second-mount "$directory/state/mount2" --scale "$scale"
)

for system_script in "${@:4}"; do
    measure_system "$system_script"
done
