#!/bin/bash
# Usage: run_in_virtual_machine.sh PACKAGE_DIRECTORY
# Boots a new Debian 12 image under qemu, with no network, and runs operator_steps.sh in it with the
# packages of PACKAGE_DIRECTORY. debootstrap needs root.
set -euo pipefail

readonly TIMEOUT_S=1800
work_directory=$(mktemp --directory)
trap 'rm -rf --one-file-system "$work_directory"' EXIT
readonly ROOT=$work_directory/root

debootstrap --variant=minbase \
  --include=systemd-sysv,udev,linux-image-cloud-amd64,procps,curl,man-db,gcc,libc6-dev,python3 \
  bookworm "$ROOT" >/dev/null
cp "$1"/*.deb "$(dirname "$0")/operator_steps.sh" "$ROOT/root"
chroot "$ROOT" sh -ec 'apt-get -qq update; apt-get -qq install --download-only /root/*.deb'

cat >"$ROOT/etc/systemd/system/steps.service" <<'UNIT'
[Unit]
Requires=basic.target
SuccessAction=poweroff-force
FailureAction=poweroff-force
[Service]
Type=oneshot
WorkingDirectory=/root
ExecStart=/root/operator_steps.sh
StandardOutput=tty
UNIT
mke2fs -q -t ext4 -d "$ROOT" "$work_directory/disk" 3G
timeout "$TIMEOUT_S" qemu-system-x86_64 -cpu max -smp 2 -m 1024 -nic none -display none \
  -serial stdio -no-reboot -kernel "$ROOT/vmlinuz" -initrd "$ROOT/initrd.img" \
  -drive "file=$work_directory/disk,format=raw,if=virtio" \
  -append "root=/dev/vda rw console=ttyS0 quiet systemd.unit=steps.service" </dev/null |
  tee "$work_directory/log"
grep --quiet '^All steps passed' "$work_directory/log"
