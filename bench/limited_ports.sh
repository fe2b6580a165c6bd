#!/bin/bash
# Usage: limited_ports.sh BIN_DIRECTORY PACKETS_PER_S WORKLOAD [OPTION...]
# Runs cellfs-load with a limit like that of --network packet_limited on each file server's port. It
# works at any packet rate, needs no CPUs for a router, and accepts 0.1.0's programs. Requires root.
set -euo pipefail
[[ -v IS_IN_NAMESPACE ]] || IS_IN_NAMESPACE=1 exec unshare --net "$0" "$@"

bin_directory=$1
bytes_per_s=$(($2 * 1514))
shift 2
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

list_limits() {
  echo "qdisc add dev lo root handle 1: htb"
  local index=0 config port field
  for config in "$directory"/cell/nodes/file-*/node.toml; do
    index=$((index + 1))
    port=$(sed -n '/^\[node\]/,/^$/s/^address = .*:\([0-9]*\)"/\1/p' "$config")
    echo "class add dev lo parent 1: classid 1:$index htb rate ${bytes_per_s}bps mpu 1514" \
      "burst 128k cburst 128k quantum 65536"
    echo "qdisc add dev lo parent 1:$index bfifo limit $((3 * bytes_per_s))"
    for field in sport dport; do
      echo "filter add dev lo parent 1: protocol ip prio 1 u32 match ip $field $port 0xffff" \
        "flowid 1:$index"
    done
  done
}

ip link set lo up mtu 1500
SPDLOG_LEVEL=info "$bin_directory/cellfs-load" run "$@" --directory "$directory" 2>&1 |
  while IFS= read -r line; do
    echo "$line"
    case $line in
      *'message="running for'*) list_limits | tc -batch - ;;
      *'message="verifying"'*) tc qdisc delete dev lo root ;;
    esac
  done
