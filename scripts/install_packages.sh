#!/bin/bash
# Usage: install_packages.sh LIST...
# Installs the missing Debian packages of each scripts/packages/LIST.txt.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "dpkg is not available; assuming that scripts/packages/ ($*) is installed." >&2
  exit 0
fi

missing_packages=()
for list_name in "$@"; do
  while read -r package; do
    [[ -z $package || $package == \#* ]] && continue
    status=$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null || true)
    [[ $status == installed* ]] || missing_packages+=("$package")
  done <"$(dirname "$0")/packages/$list_name.txt"
done
((${#missing_packages[@]} > 0)) || exit 0

apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --option DPkg::Lock::Timeout=600)
if ((EUID != 0)); then
  if ! command -v sudo >/dev/null; then
    echo "Packages are missing and sudo is not installed. As root, run:" >&2
    echo "  apt-get update && apt-get install ${missing_packages[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
echo "Installing ${missing_packages[*]}"
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing_packages[@]}"
