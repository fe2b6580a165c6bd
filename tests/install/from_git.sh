#!/usr/bin/env bash
# Acts as a new user with sudo on a clean Debian 12 root: clones HEAD from a local git URL, runs the
# demo, installs below the home directory and builds the packages. Needs root. It installs only into
# OUTPUT_DIRECTORY/build-root, and leaves the packages in OUTPUT_DIRECTORY/packages.
# A second run reuses that root and its build.
# Usage: tests/install/from_git.sh OUTPUT_DIRECTORY
set -euo pipefail
# In its own namespaces, so that its mounts and processes end with it.
(($$ == 1)) || exec unshare --mount --pid --fork --kill-child --mount-proc "$0" "$@"
output_directory=$(realpath --canonicalize-missing "$1")
root=$output_directory/build-root
cd "$(dirname "$0")/../.."

if [[ ! -d $root ]]; then
  debootstrap --variant=minbase --include=git,sudo bookworm "$root"
  chroot "$root" useradd --create-home --shell /bin/bash ada
  echo 'ada ALL=(ALL) NOPASSWD: ALL' >"$root/etc/sudoers.d/ada"
  printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$root/usr/sbin/policy-rc.d"
fi
rm -rf "$root/srv/cellfs.git"
git init --quiet --bare --initial-branch main "$root/srv/cellfs.git"
git push --quiet "$root/srv/cellfs.git" HEAD:refs/heads/main
chroot "$root" chown -R ada /srv/cellfs.git
mount -t proc proc "$root/proc"
# A cached object is used only if every header that it needs is present and identical.
mount --bind --mkdir --read-only "$(ccache --get-config cache_dir)" "$root/srv/ccache"

chroot "$root" runuser --login ada <<'SCRIPT'
set -eux
export CCACHE_DIR=/srv/ccache CCACHE_READONLY=1 CCACHE_NOSTATS=1 CCACHE_TEMPDIR=/tmp
export CCACHE_BASEDIR=$HOME CCACHE_NOHASHDIR=1
rm -rf .local load-cell
[[ ! -d moved-checkout ]] || mv moved-checkout cellfs
[[ -d cellfs ]] || git clone --quiet file:///srv/cellfs.git
git -C cellfs fetch --quiet
git -C cellfs reset --hard origin/main
cellfs/scripts/demo.sh </dev/null
cellfs/scripts/install.sh </dev/null
cellfs/scripts/package.sh </dev/null
mv cellfs moved-checkout
.local/bin/cellfs-load run .local/share/cellfs/workloads/demo.toml --directory load-cell \
  --output result.json
SCRIPT
rm -rf "$output_directory/packages"
cp -r "$root/home/ada/moved-checkout/build/packages" "$output_directory"
echo "Installation from git passed."
