#!/usr/bin/env bash
# Installs the missing Debian packages of the named lists in scripts/packages/.
# Usage: scripts/install_packages.sh LIST...
set -euo pipefail
cd "$(dirname "$0")/packages"

missing=()
for list in "$@"; do
  while read -r package; do
    [[ $package != *:* || $package == *:$(dpkg --print-architecture) ]] || continue
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing+=("$package")
  done <"$list.txt"
done
((${#missing[@]} > 0)) || exit 0

apt=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
((EUID == 0)) || apt=(sudo "${apt[@]}")
"${apt[@]}" update
"${apt[@]}" install --yes --no-install-recommends "${missing[@]}"
