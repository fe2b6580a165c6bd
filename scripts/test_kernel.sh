#!/usr/bin/env bash
# Runs the mount's tests under another Linux kernel, in emulated x86-64 machines without a network.
# Usage: scripts/test_kernel.sh [--short | PYTEST_ARGUMENT...]
# $CELLFS_KERNEL is a Debian metapackage (default: linux-image-amd64) or a kernel's .deb file.
# $CELLFS_BIN_DIRECTORY names existing programs; otherwise the release preset is built.
set -euo pipefail
kernel=${CELLFS_KERNEL:-linux-image-amd64}
[[ $kernel != *.deb ]] || kernel=$(realpath "$kernel")
bin_directory=$(realpath -m "${CELLFS_BIN_DIRECTORY:-$(dirname "$0")/../build/release/bin}")
cd "$(dirname "$0")/.."
PATH=$PATH:/usr/sbin

[[ ${1-} != --short ]] || set -- tests/integration/test_mount_{page_cache,appends}.py
scripts/install_packages.sh build test kernel-test
[[ -v CELLFS_BIN_DIRECTORY ]] ||
  scripts/build.sh release fault_campaign cellfs_{suspend,wall_clock}_layer

work_directory=$(mktemp --directory)
trap 'rm -r "$work_directory"' EXIT
kernel_directory=$(realpath build/unpacked)/$(basename "$kernel" .deb)
busybox=$PWD/build/unpacked/busybox-static/bin/busybox

# Installing the package would change how this machine boots.
unpack_kernel() (
  cd "$work_directory"
  if [[ $kernel != *.deb ]]; then
    apt-get --quiet download "$(apt-cache depends "$kernel" | awk '/Depends:/ { print $2 }')"
    kernel=$(echo ./*.deb)
  fi
  dpkg-deb --extract "$kernel" kernel
  [[ -d kernel/lib ]] || ln -s usr/lib kernel/lib
  depmod --basedir kernel "$(ls kernel/lib/modules)"
  mv kernel "$kernel_directory"
)

shared_directories=(/usr /etc /var/lib/pam /var/cache/debconf "$PWD" "$bin_directory"
  "$(realpath build/unpacked)")

# Usage: create_initramfs COMMAND...
create_initramfs() (
  install -D -t "$guest_directory/root" "$busybox" tests/kernels/init
  printf '%s\n' "${shared_directories[@]}" >"$guest_directory/root/shared-directories"
  echo "cd ${PWD@Q} && ${*@Q}" >"$guest_directory/root/command"
  cd "$guest_directory/root"
  printf '#!/bin/sh\nexec /usr/sbin/modprobe -d %q -S %q "$@"\n' "$kernel_directory" \
    "$(ls "$kernel_directory/lib/modules")" | install /dev/stdin modprobe
  index=10
  for module in $(./modprobe --all --show-depends virtio_pci 9pnet_virtio 9p |
    awk '$1 == "insmod" && !is_listed[$2]++ { print $2 }'); do
    xzcat --force "$module" >"$index.ko"
    index=$((index + 1))
  done
  find . | "$busybox" cpio -o -H newc >../initramfs
)

# Usage: run_guest PYTEST_ARGUMENT...
run_guest() (
  guest_directory=$(mktemp --directory --tmpdir="$work_directory")
  trap 'rm -r "$guest_directory"' EXIT
  create_initramfs env "CELLFS_BIN_DIRECTORY=$bin_directory" CELLFS_LOCATION_SERVER_COUNT=1 \
    "CELLFS_MOUNT_CHANGE_COUNT=${CELLFS_MOUNT_CHANGE_COUNT:-50}" /usr/bin/python3 -m pytest \
    --color no --no-header -p no:cacheprovider -m 'not time_limit' --timeout 3600 "$@"
  mkfs.ext4 -q -O ^has_journal "$guest_directory/disk" 16G >/dev/null
  share_options=()
  for index in "${!shared_directories[@]}"; do
    share=path=${shared_directories[index]},mount_tag=share$index
    share_options+=(-virtfs "local,$share,security_model=none,readonly=on,multidevs=remap")
  done

  # Random addresses would make QEMU translate a program again at each start. The tick must not be
  # periodic: a busy host drops ticks, and FUSE's timeouts would then outlast the leases.
  emulation_options="norandmaps mitigations=off init_on_alloc=0"
  timeout --foreground 3h qemu-system-x86_64 -accel tcg -cpu Westmere -smp 2 -m 3G \
    -nodefaults -display none -no-reboot -serial stdio -serial "file:$guest_directory/status" \
    -kernel "$kernel_directory"/boot/vmlinuz-* -initrd "$guest_directory/initramfs" \
    -drive "file=$guest_directory/disk,format=raw,if=virtio,cache=unsafe,discard=unmap" \
    "${share_options[@]}" -append "quiet console=ttyS0 panic=-1 $emulation_options" </dev/null
  grep --quiet passed "$guest_directory/status"
)

[[ -d $kernel_directory ]] || unpack_kernel
if (($# > 0)); then
  run_guest "$@"
  exit
fi

# Each file gets a small guest. A large one stalls whenever the host preempts one of its CPUs.
test_files=(tests/{fault,integration}/test_*mount*.py tests/fault/test_{open_files,volume_names}.py)
for file in "${test_files[@]}"; do
  while (($(jobs -pr | wc -l) >= ($(nproc) + 1) / 2)); do wait -n || true; done
  (
    log=$work_directory/${file//\//-}.log
    if run_guest "$file" &>"$log"; then echo "$file" >>"$work_directory/passed"; fi
    cat "$log"
  ) &
done
wait
passed_count=$(wc -l <"$work_directory/passed")
echo "$passed_count of ${#test_files[@]} test files passed"
((passed_count == ${#test_files[@]}))
