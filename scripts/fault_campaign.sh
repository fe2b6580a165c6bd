#!/usr/bin/env bash
# Runs the fault campaign on the build in $CELLFS_BIN_DIRECTORY (default: build/release/bin).
# Usage: scripts/fault_campaign.sh SECONDS [OPTION...]    (--help lists the options)
set -euo pipefail

PYTHONPATH=$(realpath "$(dirname "$0")/../tests") exec /usr/bin/python3 -m campaign "$@"
