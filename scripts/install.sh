#!/usr/bin/env bash
# Builds, and installs the programs, manual pages and completion below PREFIX. It needs root only
# for missing Debian packages. Servers are better installed from scripts/package.sh.
# Usage: scripts/install.sh [PREFIX]    (default: ~/.local)
set -euo pipefail
prefix=$(realpath --canonicalize-missing "${1:-$HOME/.local}")
cd "$(dirname "$0")/.."

scripts/build.sh release distribution
cmake --install build/release --prefix "$prefix" --strip >/dev/null
echo "Installed the programs in $prefix/bin."
