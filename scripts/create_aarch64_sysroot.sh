#!/bin/bash
# Unpacks the arm64 builds of the libraries in scripts/packages/build.txt into build-aarch64/sysroot.
# Uses a private apt state, so it needs no root and leaves the machine's packages unchanged.
set -euo pipefail
cd "$(dirname "$0")/.."

readonly APT_DIRECTORY=$PWD/build-aarch64/apt SYSROOT=$PWD/build-aarch64/sysroot
readonly PACKAGE_LIST=scripts/packages/build.txt
cmp --silent "$PACKAGE_LIST" "$SYSROOT/packages.txt" && exit 0

mkdir -p "$APT_DIRECTORY"/{lists,archives}/partial "$SYSROOT"
apt_get=(apt-get --quiet=2
  --option APT::Architecture=arm64 --option APT::Architectures=arm64
  --option Dir::State="$APT_DIRECTORY" --option Dir::State::status=/dev/null
  --option Dir::Cache="$APT_DIRECTORY" --option Debug::NoLocking=true)
mapfile -t packages < <(grep -- '-dev$' "$PACKAGE_LIST")
"${apt_get[@]}" update
"${apt_get[@]}" install --download-only --no-install-recommends libstdc++-12-dev "${packages[@]}"
for archive in "$APT_DIRECTORY"/archives/*.deb; do
  dpkg-deb --extract "$archive" "$SYSROOT"
done

# An absolute link would point out of the sysroot.
find "$SYSROOT" -type l -lname '/*' ! -lname "$SYSROOT/*" -print0 | while read -rd '' link; do
  ln --symbolic --force --no-dereference "$SYSROOT$(readlink "$link")" "$link"
done
cp "$PACKAGE_LIST" "$SYSROOT/packages.txt"
