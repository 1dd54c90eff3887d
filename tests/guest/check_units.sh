#!/usr/bin/env bash
# Runs in a guest with systemd. Installs /exchange/slotlog.deb, and runs an RDMA cluster under the
# packaged units and their unprivileged user.
set -Eeuo pipefail

directory=/var/lib/slotlog
units=(slotlog-memnode@{0,1,2} slotlog-replica@{0,1,2})
trap 'echo "failed in line $LINENO"; journalctl --no-pager --lines 60 --unit "slotlog-*"' ERR

log_step() { echo "$SECONDS s: $*"; }
get_property() { systemctl show --value --property "$@" | xargs; }

# The timeout only detects a hang.
wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@"; do
    ((SECONDS < deadline))
    sleep 0.2
  done
}

# An order is refused while the cluster is unavailable, and is then never committed.
submit_order() { echo "$1" | slotlog submit $directory --firm 0 --timeout 120; }
commit_order() { wait_until submit_order "$1"; }

count_queue_pairs() { rdma resource show qp | sed -n '/type RC/p' | wc -l; }
has_restarted() { [[ $(get_property NRestarts "$1") == 1 ]]; }

# Replica $1 must deliver exactly the orders in $2, which has one letter for each.
has_orders() {
  [[ $(slotlog tail $directory --replica "$1" --json | sed -n 's/.*"payload_hex": *"\(..\)".*/\1/p' |
    tr -d '\n') == "$(printf %s "$2" | od -An -tx1 | tr -d ' ')" ]]
}

# Runs `slotlog` with arguments $2..., which must fail with the text $1 under a low memlock limit.
expect_memlock_error() {
  local output status=0
  output=$(prlimit --memlock=65536 setpriv --reuid slotlog --regid slotlog --clear-groups \
    slotlog "${@:2}" 2>&1 < /dev/null) || status=$?
  [[ $status == 1 && $output == *"$1"*"the memlock limit is 64 KiB"* ]] || { echo "$output"; false; }
}

dpkg-deb --extract /exchange/slotlog.deb /
systemd-sysusers slotlog.conf
slotlog init $directory --firms 4 --buffer-size 16MiB --transport rdma
chown -R slotlog: $directory

expect_memlock_error "FAILURE  rdma" preflight $directory
expect_memlock_error "RDMA links need" replica $directory --id 0
expect_memlock_error "RDMA links need" submit $directory --firm 0
log_step "a low memlock limit is reported"

systemctl start "${units[@]}"
commit_order a
(($(count_queue_pairs) > 0))
log_step "the units commit over RDMA"

# The replica is the only process. systemd can fail to list the control group while it dies.
systemctl kill --kill-whom=main --signal=KILL slotlog-replica@0
commit_order b
wait_until has_restarted slotlog-replica@0
wait_until has_orders 0 ab
log_step "slotlog-replica@0 restarted after SIGKILL and caught up"

systemctl stop "${units[@]}"
[[ $(get_property Result "${units[@]}") == "success success success success success success" ]]
[[ $(get_property ExecMainStatus "${units[@]}") == "0 0 0 0 0 0" ]]
[[ -z $(ls /dev/shm) && $(count_queue_pairs) == 0 ]]
slotlog verify $directory
log_step "the units stopped cleanly"
