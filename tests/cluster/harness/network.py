"""Hosts in private network namespaces, joined by a bridge with an MTU of 1500."""

import ctypes
import errno
import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from typing import IO

NODE_HOSTS = (0, 1, 2)
CLIENT_HOST = 3
ALL_HOSTS = (*NODE_HOSTS, CLIENT_HOST)
# How `ip netns add` fails without the privilege, or on a kernel without network namespaces.
REFUSAL_ERRNOS = (errno.EPERM, errno.EACCES, errno.EROFS, errno.EINVAL, errno.ENOSPC)


def get_address(host: int) -> str:
    return f"192.0.2.{host + 1}"


def run_ip(arguments: str, stdin: str = "") -> None:
    result = subprocess.run(["ip", *arguments.split()], input=stdin, text=True, capture_output=True)
    if result.returncode != 0:
        raise RuntimeError(f"ip {arguments} exited with {result.returncode}: {result.stderr}")


def set_namespace(file: IO[bytes]) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) != 0:
        raise OSError(ctypes.get_errno(), f"setns failed for {file.name}")


class NamespacesUnavailableError(Exception):
    pass


class Network:
    """Nothing in it can reach, or be reached from, the machine's own network."""

    def __init__(self) -> None:
        self._namespaces: list[str] = []

    def _get_namespace(self, name: object) -> str:
        return f"slotlog-test-{os.getpid()}-{name}"

    def _add_namespace(self, name: object) -> str:
        run_ip(f"netns add {self._get_namespace(name)}")
        self._namespaces.append(self._get_namespace(name))
        return self._namespaces[-1]

    def create_hosts(self) -> None:
        """Raises NamespacesUnavailableError only if the kernel refuses the first namespace."""
        try:
            switch = self._add_namespace("switch")
        except RuntimeError as error:
            if not any(os.strerror(number) in str(error) for number in REFUSAL_ERRNOS):
                raise
            raise NamespacesUnavailableError(error) from None
        run_ip(f"-n {switch} link add switch0 up type bridge")
        self.add_hosts(*ALL_HOSTS)
        self.heal()

    def add_hosts(self, *hosts: int) -> None:
        switch = self._get_namespace("switch")
        for host in hosts:
            namespace = self._add_namespace(host)
            # Without segmentation offload, loss applies to single packets.
            run_ip(f"-n {namespace} link add eth0 gso_max_segs 1 type veth "
                   f"peer name port{host} netns {switch}")
            run_ip(f"-n {switch} link set port{host} master switch0 up")
            run_ip(f"-n {namespace} address add {get_address(host)}/24 dev eth0")
            run_ip(f"-n {namespace} link set eth0 up")
            run_ip(f"-n {namespace} link set lo up")

    def disconnect_host(self, host: int) -> None:
        """Its packets are lost in both directions, also after heal()."""
        run_ip(f"-n {self._get_namespace('switch')} link set port{host} nomaster")

    def delete_hosts(self) -> None:
        for namespace in self._namespaces:
            run_ip(f"netns delete {namespace}")

    def get_command_prefix(self, host: int) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{self._get_namespace(host)}"]

    @contextmanager
    def enter_host(self, host: int) -> Iterator[None]:
        """Moves this thread to `host`, with the threads and processes that it starts."""
        with (open("/proc/thread-self/ns/net", "rb") as original,
              open(f"/run/netns/{self._get_namespace(host)}", "rb") as namespace):
            set_namespace(namespace)
            try:
                yield
            finally:
                set_namespace(original)

    def _run_nft(self, script: str) -> None:
        """The rules are on the bridge, because AF_XDP bypasses those of a host."""
        run_ip(f"netns exec {self._get_namespace('switch')} nft -f -", script)

    def _add_rule(self, host: int, rule: str) -> None:
        self._run_nft(f"add rule bridge faults forward oifname port{host} meta protocol ip {rule}")

    def drop_packets(self, host: int, match: str) -> None:
        """Silently drops the packets on their way to `host` that satisfy an nftables expression."""
        self._add_rule(host, f"{match} drop")

    def count_packets(self, host: int, match: str) -> None:
        """Adds such packets to get_packet_count() from now on."""
        self._add_rule(host, f"{match} counter name matched")

    def get_packet_count(self) -> int:
        command = ["ip", "netns", "exec", self._get_namespace("switch"), "nft", "--json", "list",
                   "counter", "bridge", "faults", "matched"]
        listing = json.loads(subprocess.check_output(command))
        return int(listing["nftables"][1]["counter"]["packets"])

    def has_xdp_program(self, host: int) -> bool:
        command = ["ip", "-n", self._get_namespace(host), "-json", "link", "show", "eth0"]
        return "xdp" in json.loads(subprocess.check_output(command))[0]

    def limit_bandwidth(self, host: int, megabits_per_second: int) -> None:
        """Limits both directions of the host's link, each with a queue of 100 ms."""
        for name, device in ((host, "eth0"), ("switch", f"port{host}")):
            run_ip(f"netns exec {self._get_namespace(name)} tc qdisc add dev {device} root tbf "
                   f"rate {megabits_per_second}mbit burst 16k latency 100ms")

    def set_mtu(self, host: int, byte_count: int) -> None:
        """Longer packets to the host are dropped silently."""
        run_ip(f"-n {self._get_namespace(host)} link set eth0 mtu {byte_count}")

    def _count_bytes(self, host: int, direction: str) -> int:
        command = ["ip", "-n", self._get_namespace(host), "-json", "-stats", "link", "show", "eth0"]
        return int(json.loads(subprocess.check_output(command))[0]["stats64"][direction]["bytes"])

    def count_sent_bytes(self, host: int) -> int:
        return self._count_bytes(host, "tx")

    def count_received_bytes(self, host: int) -> int:
        return self._count_bytes(host, "rx")

    def block_direction(self, source: int, destination: int) -> None:
        self.drop_packets(destination, f"ip saddr {get_address(source)}")

    def isolate_host(self, host: int) -> None:
        for other in set(ALL_HOSTS) - {host}:
            self.block_direction(host, other)
            self.block_direction(other, host)

    def heal(self) -> None:
        self._run_nft("flush ruleset; table bridge faults { counter matched { }; "
                      "chain forward { type filter hook forward priority 0; }; }")
