#!/usr/bin/env bash
# Installs the missing Debian packages of the named lists in scripts/packages/. A package marked
# "unpack" is only extracted into build/unpacked/, because installing it would start a service.
# Usage: scripts/install_packages.sh LIST...
set -euo pipefail
cd "$(dirname "$0")/.."

missing=()
missing_unpacked=()
for list in "$@"; do
  while read -r package mode; do
    [[ $package != *:* || $package == *:$(dpkg --print-architecture) ]] || continue
    if [[ $mode == unpack ]]; then
      [[ -d build/unpacked/$package ]] || missing_unpacked+=("$package")
      continue
    fi
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed ]] || missing+=("$package")
  done <"scripts/packages/$list.txt"
done
((${#missing[@]} + ${#missing_unpacked[@]} > 0)) || exit 0

apt=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=300)
((EUID == 0)) || apt=(sudo "${apt[@]}")
echo "Missing packages, which need root or sudo: ${missing[*]} ${missing_unpacked[*]}"
"${apt[@]}" update
"${apt[@]}" install --yes --no-install-recommends "${missing[@]}"

mkdir -p build/unpacked
cd build/unpacked
for package in "${missing_unpacked[@]}"; do
  apt-get --quiet download "$package"
  dpkg-deb --extract "$package"_*.deb "$package"
  rm "$package"_*.deb
done
