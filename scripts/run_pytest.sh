#!/usr/bin/env bash
# Runs pytest on several workers, and deals these out to disjoint sets of at least MIN_CPU_COUNT CPUs.
# Usage: scripts/run_pytest.sh WORKER_COUNT MIN_CPU_COUNT [PYTEST_ARGUMENT...]
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/phases.sh

worker_count=${1:?expected WORKER_COUNT}
((worker_count > 0)) || worker_count=1
cpu_count=${#allowed_cpus[@]}
set_count=$((cpu_count / ${2:?expected MIN_CPU_COUNT}))
((set_count > 0)) || set_count=1

# Linux shares the CPUs among sessions first, and each server of a local cell has its own.
launcher=setsid
# In its own namespaces, a worker sees no other's ports, mounts or processes, and leaves none behind.
# The shell is process 1, and reaps the daemons.
unshare="unshare --net --pid --mount-proc --kill-child"
if $unshare true 2>/dev/null; then
  launcher+=" $unshare bash -c 'ip link set lo up && \"\$@\"; exit' worker"
fi

workers=()
for ((index = 0; index < worker_count; index++)); do
  first=$((index % set_count * cpu_count / set_count))
  end=$(((index % set_count + 1) * cpu_count / set_count))
  cpus=$(format_cpus "$first" $((end - first)))
  workers+=(--tx "popen//python=$launcher taskset --cpu-list $cpus /usr/bin/python3")
done

# loadgroup hands out tests singly and in order. It can hang after it has replaced a crashed worker.
exec /usr/bin/python3 -m pytest "${workers[@]}" --dist loadgroup --max-worker-restart 0 \
  --durations 0 --durations-min 15 "${@:3}"
