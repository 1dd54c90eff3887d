"""Output, logins and timers while engines lag, move or lose old output."""

import resource
import shutil
import struct
import time

import pytest

from harness.clocks import set_clock_offset, start_with_offset_clock
from harness.cluster import FIRM_COUNT, MEMNODES, NODES, REPLICA_IDS, Cluster
from harness.engines import start_engine, start_engines
from harness.exchange import Exchange
from harness.gateway_steps import create_gateway, enter_order, wait_for_packet
from harness.network import NODE_HOSTS, Network, get_address
from harness.ouch import format_enter_order
from harness.process import Process
from harness.python_package import load_package
from harness.tracing import freeze_thread
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
on_network = pytest.mark.parametrize("transport", ["network"])


def move_second_host(cluster: Cluster, host: str) -> Process:
    """Replaces replica 1, and returns its new engine."""
    port = (cluster.directory / "cluster.toml").read_text().split("replica_addresses = ")[1]
    port = port.split('"')[3].rpartition(":")[2]
    cluster.stop_nodes("replica-1")
    cluster.read_output("replace-node", "replica-1", "--address", f"{host}:{port}")
    shutil.rmtree(cluster.directory / "replica-1")
    cluster.remove_shared_memory("replica-1")
    cluster.start_nodes("replica-1")
    engine = start_engine(cluster, 1)
    cluster.wait_until_healthy()
    return engine


@on_shared_memory
def test_rarely_polled_reader_resumes_after_a_refusal(cluster: Cluster,
                                                      monkeypatch: pytest.MonkeyPatch) -> None:
    slotlog = load_package(cluster, monkeypatch)
    cluster.start()
    lagging, _ = (start_engine(cluster, replica_id) for replica_id in (0, 1))
    gateway = create_gateway(cluster)
    gateway.log_in(firm=0)
    with slotlog.OutputReader(cluster.directory) as reader:
        def poll_after_delay() -> object:
            time.sleep(0.1)
            return reader.wait(0)

        reader.open_stream(0)
        with freeze_thread(lagging, "matching_engine"):
            cluster.read_output("add-firm")
            cluster.run_command("submit", "--firm", FIRM_COUNT, "--hex",
                                stdin=format_enter_order(1).hex() + "\n").check_returncode()
            reader.open_stream(FIRM_COUNT)
            assert not any(poll_after_delay() for _ in range(10))
        wait_until(poll_after_delay, "the reader returns a message")


@on_shared_memory
def test_login_beyond_the_end_is_accepted_when_the_engines_get_there(cluster: Cluster) -> None:
    cluster.start()
    lagging, _ = (start_engine(cluster, replica_id) for replica_id in (0, 1))
    gateway = create_gateway(cluster)
    gateway.log_in(firm=1)
    with freeze_thread(lagging, "matching_engine"):
        # The order is accepted, and canceled when its session closes.
        cluster.run_command("submit", "--firm", 0, "--hex",
                            stdin=format_enter_order(1).hex() + "\n").check_returncode()
        connection = gateway.request_login(firm=0, sequence=3)
        time.sleep(1)
    assert int(wait_for_packet(connection, b"A")[10:]) == 3


@on_shared_memory
def test_login_at_zero_succeeds_without_a_retained_message(cluster: Cluster) -> None:
    cluster.start()
    Exchange(cluster, "--snapshot-interval", 20_000, "--output-retention",
             "1MiB").start_engines(*REPLICA_IDS)
    gateway = create_gateway(cluster)
    enter_order(gateway.log_in(firm=0), 1)
    gateway.log_in(firm=0, sequence=2).read_messages(1)
    busy = gateway.log_in(firm=1)
    tokens = iter(range(10**9))

    def has_deleted_output() -> bool:
        busy.send_orders(*(format_enter_order(next(tokens)) for _ in range(20_000)))
        busy.read_messages(20_000)
        packet = gateway.request_login(firm=0, sequence=2).read_packet()
        return packet is not None and b"no longer have" in packet[1]

    wait_until(has_deleted_output, "the engines delete the last message of firm 0")
    connection = gateway.request_login(firm=0, sequence=0)
    assert connection.read_acceptance()[1] == 3
    enter_order(connection, 2)


@on_network
def test_stall_behind_a_partitioned_replica_is_reported(cluster: Cluster, network: Network) -> None:
    cluster.initialize("--hosts", ",".join(map(get_address, NODE_HOSTS)), "--base-port", 7400,
                       "--colocate-memnodes", operator_transport="shm", firm_transport="shm",
                       subscriber_transport="shm")
    engines = []
    for host in NODE_HOSTS:
        cluster.command_prefix = network.get_command_prefix(host)
        cluster.start_nodes(*NODES[host::3])
        engines.append(start_engine(cluster, host))
    cluster.command_prefix = []
    cluster.wait_until_healthy()
    connection = create_gateway(cluster).log_in(firm=0)
    network.isolate_host(0)
    connection.send_orders(format_enter_order(1))
    connection.read_messages(1)
    engines[1].kill()
    connection.send_orders(format_enter_order(2))
    wait_for_packet(connection, b"+",
                    b"engine-0 is lagging, engine-1 is unreachable, engine-2 is run")


@on_shared_memory
@pytest.mark.parametrize("is_corrected", [False, True])
def test_timer_fires_while_log_time_is_ahead_of_the_clocks(cluster: Cluster,
                                                           is_corrected: bool) -> None:
    cluster.initialize()
    set_clock_offset(cluster, 3600, *REPLICA_IDS)
    cluster.start_nodes(*MEMNODES)
    for replica_id in REPLICA_IDS:
        start_with_offset_clock(cluster, replica_id)
    start_engines(cluster)
    connection = create_gateway(cluster).log_in(firm=0)
    set_clock_offset(cluster, 0, *REPLICA_IDS)
    if is_corrected:
        cluster.read_output("correct-time")
    order = format_enter_order(1).replace(struct.pack(">I", 99999), struct.pack(">I", 1))
    connection.send_orders(order)
    connection.read_messages(1)
    expiry = wait_for_packet(connection, b"S")
    assert (expiry[:1], expiry[-1:]) == (b"C", b"T")


@on_network
def test_gateway_follows_an_engine_back_to_its_first_address(cluster: Cluster) -> None:
    cluster.start()
    engines = start_engines(cluster)
    gateway = create_gateway(cluster)
    engines[1].kill()
    spare_engine = move_second_host(cluster, "127.0.0.2")
    connection = gateway.log_in(firm=0)
    spare_engine.kill()
    move_second_host(cluster, "127.0.0.1")
    engines[0].kill()
    enter_order(connection, 1)


@on_shared_memory
@pytest.mark.parametrize("command", [("revoke-firm", "--firm", 0), ("rotate-key", "firm-0")])
def test_void_key_of_one_firm_leaves_the_output_of_the_others_running(
        cluster: Cluster, command: tuple[str, object]) -> None:
    cluster.start(disconnect_timeout_us=60_000_000)
    for replica_id in (0, 1):
        start_engine(cluster, replica_id)
    gateway = create_gateway(cluster)
    dialer, other = gateway.log_in(firm=0), gateway.log_in(firm=1)
    # The gateway cannot replace a link that an engine closes.
    for replica_id in (0, 1):
        (cluster.directory / "run" / f"engine-{replica_id}.sock").unlink()
    cluster.read_output(*command)
    dialer.read_disconnection()
    enter_order(other, 1)


@on_shared_memory
def test_engine_without_free_descriptors_retains_its_output(cluster: Cluster) -> None:
    cluster.start()
    exchange = Exchange(cluster, "--snapshot-interval", 10)
    exchange.start_engines(*REPLICA_IDS)
    gateway = create_gateway(cluster)
    connection = gateway.log_in(firm=0)
    for token in range(10):
        enter_order(connection, token)
    exchange.wait_for_value("snapshot_index", 10, 0)
    exchange.stop_engines(0)
    exchange.start_engines(0)
    exchange.wait_for_value("restored_index", 10, 0)
    # An engine raises its descriptor limit whenever it dials.
    wait_until(lambda: cluster.get_status()["engines"][0].get("peer_count") == 2,
               "engine-0 has dialed its peers")
    exchange.engines[2].pause()
    gateway.log_in(firm=1)

    engine = exchange.engines[0]
    limits = resource.prlimit(engine.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(engine.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    connection = gateway.request_login(firm=0)
    wait_until(lambda: ".output: Too many open files" in engine.read_stderr(), "the read fails")
    resource.prlimit(engine.pid, resource.RLIMIT_NOFILE, limits)
    assert wait_for_packet(connection, b"S")[:1] == b"A"
