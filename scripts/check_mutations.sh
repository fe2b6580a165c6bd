#!/usr/bin/env bash
# Shows that the fault campaign can fail: builds a copy of the sources with each patch of
# tests/campaign/mutations, and requires the matching violation. Requires root.
# Usage: scripts/check_mutations.sh [PATTERN]    (a regular expression for the patches or scenarios)
set -euo pipefail
cd "$(dirname "$0")/.."

pattern=${1:-.}
copy=$PWD/build/mutation
mkdir -p "$copy"

# Usage: check_mutation PATCH_NAME SCENARIO VIOLATION [ACTOR...]
check_mutation() {
  [[ "$1 $2" =~ $pattern ]] || return 0
  rsync --recursive --links --checksum --delete --exclude=/build --exclude=/.git ./ "$copy"
  patch --quiet --strip=1 --directory="$copy" <"tests/campaign/mutations/$1.patch"
  "$copy/scripts/build.sh" release fault_campaign | tail -1
  # Some violations need a race, which only about half of the rounds produce.
  for seed in {1..10}; do
    CELLFS_BIN_DIRECTORY=$copy/build/release/bin scripts/fault_campaign.sh 0 --jobs 1 \
      --scenario "$2" --seed "$seed" --round-duration 20 --rate-scale 0.3 \
      --output "$copy/build/$1" --only-actors "${@:4}" >/dev/null && continue
    grep --max-count=1 "\"$3:" "$copy/build/$1/$2-$seed/findings.json" || continue
    echo "$1: caught by $2 with seed $seed"
    return
  done
  echo "$1: NOT CAUGHT" >&2
  return 1
}

check_mutation no_sync power_loss lost_write
check_mutation no_invalidation_wait partitions stale_read
check_mutation no_fencing_check racing_tools double_claim ClaimActor
check_mutation no_minimum_release partitions release_regression
check_mutation no_majority_check no_majority change_without_majority MajorityActor
check_mutation no_majority_check partitions not_linearizable LocationActor
check_mutation no_standby_wait standby_partitions lost_write
check_mutation no_in_sync_check standby_partitions lost_write
check_mutation no_standby_lease standby_partitions stale_read
check_mutation no_volume_recall leases stale_read WriteBehindActor
check_mutation no_backlog_sync leases lost_write WriteBehindActor
check_mutation no_write_order leases not_a_prefix WriteBehindActor
check_mutation no_lease_recall leases wrong_data SharedPageActor
check_mutation no_lock_transfer leases wrong_data CounterActor
check_mutation no_unlock_flush leases wrong_data CounterActor
check_mutation no_sync leases_and_blackouts lost_write
check_mutation no_rebuild rebuilds no_recovery
