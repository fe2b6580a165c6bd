#!/usr/bin/env bash
# Installs what is missing, builds, and writes Debian packages into build/packages/.
# Usage: scripts/package.sh [DEBIAN_REVISION]
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install_packages.sh build package
scripts/build.sh optimized distribution
export BUILD_DIRECTORY=$PWD/build/release FILE_SERVER=$PWD/build/optimized/bin/cellfs-fileserver

source_directory=build/packages/source
rm -rf build/packages
mkdir build/packages
cp -r packaging "$source_directory"
cp LICENSE "$source_directory/debian/copyright"
cat >"$source_directory/debian/changelog" <<TEXT
cellfs ($("$BUILD_DIRECTORY/bin/cellfs" --version)-${1:-1}) bookworm; urgency=medium

  * See changelog.gz.

 -- $(sed -n 's/^Maintainer: //p' packaging/debian/control)  $(date --rfc-email)
TEXT
cp CHANGELOG.md "$source_directory"
(cd "$source_directory" && dpkg-buildpackage --build=binary --no-sign)
rm -r "$source_directory"
ls build/packages/*.deb
