#!/bin/bash
# Follows docs/operations.md under systemd. run_in_virtual_machine.sh runs it in its guest.
set -euxo pipefail
[[ $(systemd-detect-virt) == qemu && $PWD == /root ]]

wait_for_health() {
  curl --silent --fail --retry 60 --retry-delay 1 --retry-all-errors "127.0.0.1:$1/healthz"
}

apt-get -qq install ./*.deb >/dev/null
man --where roamlink roamlink-server
roamlink fleet init --fleet-dir fleet --server s1=127.0.0.1:7400 --server s2=127.0.0.1:7410 \
  --server s3=127.0.0.1:7420,tls_port=443
install -d -m 700 /var/lib/private /var/lib/private/roamlink
cp -r fleet/servers/* /var/lib/private/roamlink/
systemctl enable --now roamlink-server@{s1,s2,s3}
for port in 7403 7413 7423; do wait_for_health "$port"; done
roamlink pool status --fleet-dir fleet

roamlink fleet enroll --fleet-dir fleet alice bob
readonly EXAMPLES=/usr/share/doc/roamlink/examples
ROAMLINK_STATE_DIR=fleet/devices/bob python3 "$EXAMPLES/echo_device.py" >bob.log &
cc "$EXAMPLES/first_call.c" -o first_call -lroamlink_c
until grep registered bob.log; do sleep 1; done
export ROAMLINK_STATE_DIR=fleet/devices/alice
./first_call
roamlink send bob /etc/passwd
cmp passwd /etc/passwd

systemctl kill --signal KILL roamlink-server@s1
wait_for_health 7403
[[ $(systemctl show --value --property NRestarts roamlink-server@s1) == 1 ]]
roamlink fleet revoke --fleet-dir fleet bob
roamlink pool publish --fleet-dir fleet

process_id=$(systemctl show --value --property MainPID roamlink-server@s2)
[[ $(ps -o uid= "$process_id") -ne 0 ]]
apt-get -qq install --reinstall ./roamlink-server_*.deb >/dev/null
kill -0 "$process_id"
systemctl restart roamlink-server@s2
wait_for_health 7413

apt-get -qq remove roamlink-server >/dev/null
[[ -z $(pgrep --exact roamlink-server) && -f /var/lib/private/roamlink/s1/identity ]]
roamlink --version
echo "All steps passed."
