#!/usr/bin/env bash
# Compares UDP with AF_XDP in two temporary network namespaces. Needs root.
# Usage: compare_packet_cost.sh build/release/bin/packet_cost
# journal/network-path.md has the figures, and why links do not use AF_XDP.
set -euo pipefail

program=$1
first=slotlog-xdp-$$-0
second=slotlog-xdp-$$-1
trap 'ip netns delete "$first"; ip netns delete "$second"' EXIT

for namespace in "$first" "$second"; do
  ip netns add "$namespace"
  # Neighbor discovery would reach the AF_XDP sockets.
  ip netns exec "$namespace" sysctl -q -w net.ipv6.conf.default.disable_ipv6=1
done
ip -n "$first" link add veth0 type veth peer name veth0 netns "$second"
ip -n "$first" address add 10.0.0.1/24 dev veth0
ip -n "$second" address add 10.0.0.2/24 dev veth0
ip -n "$first" link set lo up
ip -n "$first" link set veth0 up
ip -n "$second" link set veth0 up

# Arguments: mode, interface, the echo's namespace, and both addresses.
measure_mode() {
  ip netns exec "$3" timeout 3 "$program" "$1" echo "$2" "$5" "$4" &
  sleep 0.1
  printf '%s on %s: ' "$1" "$2"
  ip netns exec "$first" timeout 2 "$program" "$1" ping "$2" "$4" "$5" || echo failed
  kill $!
  wait $! || true
  # The kernel releases an AF_XDP socket's queue asynchronously.
  sleep 0.2
}

for _ in 1 2 3; do
  measure_mode udp lo "$first" 127.0.0.1 127.0.0.1
  for mode in xdp xdp-generic udp; do measure_mode "$mode" veth0 "$second" 10.0.0.1 10.0.0.2; done
done
