#!/usr/bin/env bash
# Runs `slotlog bench` with each network_path in a private network namespace whose loopback device
# has an MTU of 1500 and drops packets at random. Needs root, iproute2 and nftables.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 SLOTLOG_PROGRAM LOSS_PER_MILLE [BENCH_OPTION...]" >&2
  exit 2
fi

# shellcheck disable=SC2016  # The inner shell expands the variables.
exec unshare --net bash -euc '
  program=$1 loss_per_mille=$2
  shift 2
  ip link set lo mtu 1500 gso_max_segs 1 up
  if ((loss_per_mille > 0)); then
    nft "table ip faults { chain input { type filter hook input priority 0;
         numgen random mod 1000 < $loss_per_mille drop; }; }"
  fi
  for network_path in tcp datagrams; do
    echo "network_path=$network_path"
    "$program" bench --transport network --set "network_path=$network_path" "$@"
  done' bash "$@"
