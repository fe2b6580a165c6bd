#!/usr/bin/env bash
# Runs guest.sh in a virtual machine with a clean Debian 12, systemd and no network. Needs root and
# an x86-64 machine. It writes only below OUTPUT_DIRECTORY.
# Usage: tests/install/from_packages.sh OUTPUT_DIRECTORY [PACKAGE_DIRECTORY]
set -euo pipefail
output_directory=$(realpath --canonicalize-missing "$1")
package_directory=$(realpath "${2:-$output_directory/packages}")
root=$output_directory/guest-root
cd "$(dirname "$0")"

[[ -d $root ]] || debootstrap --variant=minbase bookworm "$root"
printf '#!/bin/sh\nexit 101\n' | install /dev/stdin "$root/usr/sbin/policy-rc.d"
apt=(chroot "$root" env DEBIAN_FRONTEND=noninteractive apt-get install -qq --no-install-recommends)
"${apt[@]}" linux-image-cloud-amd64 systemd-sysv udev libpam-systemd curl man-db samba \
  samba-vfs-modules
rm -rf "$root/packages" "$root/var/lib/man-db/auto-update"
echo update_initramfs=no >"$root/etc/initramfs-tools/update-initramfs.conf"
install -D -t "$root/packages" "$package_directory"/cellfs-{client,gateway,server}_*.deb guest.sh
# Emulation is slow, so the guest gets the dependencies beforehand.
"${apt[@]}" "/packages/$(basename "$root"/packages/cellfs-client_*)" \
  "/packages/$(basename "$root"/packages/cellfs-server_*)"
chroot "$root" dpkg --purge cellfs-server cellfs-client
chroot "$root" userdel cellfs
rm "$root/usr/sbin/policy-rc.d"

cat >"$root/etc/systemd/system/guest-test.service" <<'UNIT'
[Unit]
Requires=multi-user.target
After=multi-user.target
SuccessAction=poweroff-immediate
FailureAction=poweroff-immediate

[Service]
Type=oneshot
User=root
ExecStart=/packages/guest.sh
StandardOutput=tty
TTYPath=/dev/ttyS1
UNIT

image=$output_directory/guest.img
log_file=$output_directory/guest.log
trap 'rm -f "$image"' EXIT
mkfs.ext4 -q -F -d "$root" "$image" 16G
timeout 3600 qemu-system-x86_64 -accel tcg -cpu max -smp 4 -m 4G -nic none -display none -no-reboot \
  -serial "file:$output_directory/console.log" -serial "file:$log_file" \
  -kernel "$root/vmlinuz" -initrd "$root/initrd.img" \
  -drive "file=$image,format=raw,if=virtio,cache=unsafe" \
  -append "root=/dev/vda rw quiet console=ttyS0 systemd.unit=guest-test.service systemd.mask=nmbd.service"
cat "$log_file"
grep --quiet '^Installation from packages passed' "$log_file"
