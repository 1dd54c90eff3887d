"""The transport `xdp`. test_network_faults.py also runs on it."""

import json
import subprocess
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.load import run_checked_load
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.rejoining import start_nodes
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["xdp"])


def initialize_cluster(cluster: Cluster, firm_transport: str = "xdp") -> None:
    cluster.initialize("--hosts", ",".join(map(get_address, NODE_HOSTS)), "--base-port", 7400,
                       "--colocate-memnodes", operator_transport="shm",
                       subscriber_transport="shm", firm_transport=firm_transport)


def run_on_host(cluster: Cluster, network: Network, host: int,
                *command: object) -> subprocess.CompletedProcess[str]:
    return subprocess.run([*network.get_command_prefix(host), *map(str, command)], text=True,
                          input="order\n", capture_output=True, cwd=cluster.directory)


def count_udp_datagrams(network: Network, host: int) -> tuple[int, int]:
    """Those that the host's kernel has received and sent."""
    command = [*network.get_command_prefix(host), "grep", "^Udp:", "/proc/net/snmp"]
    names, values = subprocess.check_output(command, text=True).splitlines()
    counters = dict(zip(names.split(), values.split()))
    return int(counters["InDatagrams"]), int(counters["OutDatagrams"])


@pytest.mark.parametrize("arguments", [["--until", "answer"], ["--interface", "gateway"]])
def test_bench_creates_its_own_hosts(cluster: Cluster, network: Network, tmp_path: Path,
                                     monkeypatch: pytest.MonkeyPatch, arguments: list[str]) -> None:
    """`network` only skips the test without the privileges."""
    monkeypatch.setenv("TMPDIR", str(tmp_path))
    bench = cluster.start_process("bench", [
        cluster.program, "bench", "--transport", "xdp", "--rate", 2000, "--duration", 0.5,
        "--firms", 10, "--timeout", 60, "--json", *arguments])
    assert bench.wait_for_exit() == 0, bench.read_stderr()
    report = json.loads(bench.read_stdout())
    assert report["verified"] and report["answered"] == report["submitted"] > 0


def test_orders_bypass_the_kernel_of_the_client(cluster: Cluster, network: Network) -> None:
    initialize_cluster(cluster)
    start_nodes(cluster, network, *NODES)
    cluster.wait_for_full_view()
    network.count_packets(CLIENT_HOST, "ip protocol udp")
    submitter = cluster.start_submitter(firm=0)

    def has_many_datagrams() -> bool:
        submitter.send_orders(1)
        return network.get_packet_count() > 200

    wait_until(has_many_datagrams, "the client has received datagrams")
    received_count, sent_count = count_udp_datagrams(network, CLIENT_HOST)
    assert received_count == 0 and sent_count < 200

    result = run_on_host(cluster, network, CLIENT_HOST, cluster.program, "submit", ".", "--firm", 1)
    assert result.returncode == 1 and "only one process can use XDP on a device" in result.stderr
    assert submitter.finish() == 0


def test_killed_replicas_take_their_devices_again(cluster: Cluster, network: Network) -> None:
    initialize_cluster(cluster, firm_transport="network")
    start_nodes(cluster, network, *NODES)
    with run_checked_load(cluster) as load:
        for _ in range(2):
            cluster.wait_for_full_view()
            leader = cluster.find_leader()
            assert network.has_xdp_program(leader)
            cluster.kill_nodes(f"replica-{leader}")
            assert not network.has_xdp_program(leader)
            load.wait_for_commits()
            start_nodes(cluster, network, f"replica-{leader}")
        cluster.wait_for_full_view()


def test_preflight_names_what_the_host_lacks(cluster: Cluster, network: Network) -> None:
    def find_problems(*prefix: str) -> list[str]:
        result = run_on_host(cluster, network, 0, *prefix, cluster.program, "preflight", ".",
                             "--rate", 1000)
        checks = [line.split(maxsplit=2) for line in result.stdout.splitlines()]
        findings = [f"{verdict}: {detail}" for verdict, name, detail in checks if name == "xdp"]
        assert findings
        return [finding for finding in findings if not finding.startswith("ok")]

    initialize_cluster(cluster)
    assert find_problems() == []
    for prefix, cause in (
            (["setpriv", "--bounding-set=-bpf,-sys_admin"], "needs CAP_BPF"),
            (["setpriv", "--bounding-set=-net_raw"], "needs CAP_NET_RAW"),
            (["prlimit", "--memlock=65536", "setpriv", "--bounding-set=-ipc_lock"],
             "needs a memlock limit of 48 MiB")):
        [problem] = find_problems(*prefix)
        assert problem.startswith("FAILURE") and cause in problem
    start_nodes(cluster, network, "replica-0")
    wait_until(lambda: network.has_xdp_program(0), "the replica has its device")
    [problem] = find_problems()
    assert problem.startswith("warning: eth0 has an XDP program")


@pytest.mark.parametrize("command", ["preflight", "replica --id 0", "submit --firm 0"])
def test_loopback_is_refused(cluster: Cluster, command: str) -> None:
    cluster.initialize()
    result = cluster.run_command(*command.split(), stdin="order\n")
    assert result.returncode == 1
    assert "needs an Ethernet device, and this host reaches 127.0.0.1 through lo" in (
        result.stdout + result.stderr)
