#!/usr/bin/env bash
# Runs as root in the virtual machine of from_packages.sh, and nowhere else: it installs the packages
# and follows the manual, with this machine as every host.
set -euxo pipefail
cd /packages
export DEBIAN_FRONTEND=noninteractive
trap '(($? == 0)) || { journalctl --no-pager --lines 80; tail /var/log/{cellfs/*,samba/log.*}; }' EXIT

# Usage: print_blocks PAGE LANGUAGE
print_blocks() {
  awk -v start="\`\`\`$2" '/^```/ { is_inside = $0 == start; next } is_inside' \
    "/usr/share/doc/cellfs/docs/operator/$1"
}

run_page() { bash -eux -c "$(print_blocks "$1" sh)"; }

# Usage: expect_output PATTERN COMMAND...
expect_output() { "${@:2}" | grep -e "$1"; }

test_installation() {
  apt-get install -qq --no-install-recommends ./*.deb
  expect_output --quota man cellfs-volume-create
  expect_output --new-cell man cellfs-supervisor
  test -s /usr/share/doc/cellfs/CHANGELOG.md
  test -s /usr/share/bash-completion/completions/cellfs
  systemd-analyze verify cellfs-node@fs1.service cellfs-mount@srv-cell.service cellfs-sleep.service \
    cellfs-gateway.service
}

test_deployment() {
  echo "127.0.0.1 localhost $(hostname)" {db1,fs1,backup1}.example.edu >/etc/hosts
  print_blocks deployment.md toml >inventory.toml
  run_page deployment.md
  export CELLFS_CONFIG=$PWD/cell/admin.toml
  expect_output '^cellfs$' ps -o user= -p "$(cat /run/cellfs/fs1/server.pid)"
  until [[ -e /srv/cellfs/backup/last-night ]]; do sleep 1; done
  expect_output '^cellfs_nightly_failures 0' curl --silent backup1.example.edu:7123/metrics
  expect_output 'is healthy' cellfs status --timeout 30
}

test_user_without_root() {
  useradd --create-home --shell /bin/bash ada
  install --owner ada --mode 600 ada.token /home/ada
  runuser --login ada --command 'set -ex
    cellfs login --from-file ada.token
    mkdir cell && cellfs mount cell
    echo first > cell/users/ada/notes'
  expect_output first cellfs file get user.ada:/notes -
}

test_login_mount() {
  run_page lab-machines.md
  expect_output first su --login ada --command \
    'cellfs login --from-file ada.token && sleep 3 && cat /cell/users/ada/notes'
  useradd ben
  su ben --command 'setsid --fork sleep 30'
  test -e /run/cellfs-users/ben/private/token
  timeout 300 sh -c 'while test -e /run/cellfs-users/ben/private/token; do sleep 1; done'
}

test_sleep_unit() {
  systemd-run --wait --property Requires=cellfs-sleep.service --property After=cellfs-sleep.service \
    test -e /run/cellfs-sleep
  timeout 60 sh -c 'while test -e /run/cellfs-sleep; do sleep 1; done'
}

# tests/integration/test_gateway.py has the KDC and the SMB clients.
test_samba() {
  print_blocks samba.md ini >/etc/samba/smb.conf
  run_page samba.md
  systemctl is-active smbd cellfs-gateway
  cellfs gateway connect ada $$ --config /etc/cellfs/client.toml --token-file /etc/cellfs/gateway.token
  expect_output first runuser --user ada -- cat /run/cellfs-gateway/ada/mount/users/ada/notes
  runuser --user nobody -- test ! -e /run/cellfs-gateway/ada/mount
}

test_upgrade() {
  local package node server_pid
  server_pid=$(cat /run/cellfs/fs1/server.pid)
  for package in client server; do
    dpkg-deb --raw-extract cellfs-"$package"_*.deb "$package"
    sed -i -E 's/^Version: .*/&+next/; s/cellfs-client \(= [^)]*/&+next/' "$package/DEBIAN/control"
    dpkg-deb -Znone --build "$package" "/tmp/$package.deb"
  done
  # As 0.1.0 left the profile.
  sed -i 's/pam_cellfs.so/pam_exec.so seteuid/' /usr/share/pam-configs/cellfs
  pam-auth-update --package
  grep pam_exec /etc/pam.d/common-session
  dpkg --install /tmp/{client,server}.deb
  grep pam_cellfs /etc/pam.d/common-session
  expect_output deleted readlink "/proc/$server_pid/exe"
  for node in db1 fs1 backup1; do
    systemctl restart "cellfs-node@$node"
    cellfs status --wait
  done
  runuser --login ada --command 'echo second >> cell/users/ada/notes && cellfs unmount cell'
  expect_output second cellfs file get user.ada:/notes -
  runuser --user ada -- touch /run/cellfs-gateway/ada/mount/users/ada/after-upgrade
  cellfs file stat user.ada:/after-upgrade
}

test_removal() {
  apt-get purge -qq cellfs-gateway cellfs-server cellfs-client
  [[ -z $(systemctl list-units --no-legend --state running 'cellfs-*') ]]
  test -s /etc/cellfs/nodes/db1/token-signing.key
  su --login ada --command true
}

test_installation
test_deployment
# A run is slow, so one failure does not hide the next.
set +e
failure_count=0
for name in user_without_root login_mount sleep_unit samba upgrade removal; do
  (set -e && "test_$name")
  failure_count=$((failure_count + ($? != 0)))
done
((failure_count == 0)) && echo "Installation from packages passed."
