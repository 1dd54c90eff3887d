"""A wiped replica that must fetch a session table, and then the older segments."""

import re
import shutil
from dataclasses import dataclass
from datetime import datetime

from harness.cluster import NODES, Cluster
from harness.network import CLIENT_HOST, NODE_HOSTS, Network, get_address
from harness.storage import list_segments
from harness.waiting import wait_until

WIPED_ID = 2
WIPED_NODE = f"replica-{WIPED_ID}"
SESSION_WINDOW = 256
# A ring word of 8 bytes carries 6, and an Ethernet frame of 1,514 bytes carries 1,448.
LINK_BYTES_PER_BYTE = 8 / 6 * 1514 / 1448


@dataclass(frozen=True)
class Transfer:
    byte_count: int
    seconds: float
    # All that the replica's host received meanwhile; 0 without a Network.
    link_byte_count: int


@dataclass(frozen=True)
class Rejoin:
    table: Transfer
    # From the end of the first range after the catch-up to that of the last.
    backfill: Transfer


def start_nodes(cluster: Cluster, network: Network | None, *nodes: str) -> None:
    """With a network, each node runs on the host of its id."""
    for node in nodes:
        cluster.command_prefix = network.get_command_prefix(int(node[-1])) if network else []
        cluster.start_nodes(node)
    cluster.command_prefix = network.get_command_prefix(CLIENT_HOST) if network else []


def start_cluster(cluster: Cluster, network: Network | None, firm_count: int,
                  **settings: object) -> None:
    """Only the links between nodes use the network."""
    hosts = ["--hosts", ",".join(map(get_address, NODE_HOSTS)), "--base-port", "7400",
             "--colocate-memnodes"] if network else []
    settings |= {f"{role}_transport": "shm" for role in ("operator", "subscriber", "firm")}
    cluster.read_output("init", "--firms", firm_count, "--transport", cluster.transport, *hosts,
                        *(f"--set={key}={value}" for key, value in settings.items()))
    cluster.register_cluster_id()
    start_nodes(cluster, network, *NODES)
    cluster.wait_for_full_view()


def fill_session_table(cluster: Cluster, firm_count: int, session_count: int = 1) -> None:
    """Fills the windows of `session_count` session numbers of each firm, 14 KiB each."""
    trace_path = cluster.directory.parent / "sessions.csv"
    trace_path.write_text("offset_ns,firm_id,payload_size\n" + "".join(
        f"{firm * 2_000_000},{firm},8\n" * SESSION_WINDOW for firm in range(firm_count)))
    benches = [cluster.start_command("bench", "--trace", trace_path, "--threads", 1,
                                     "--timeout", 60) for _ in range(session_count)]
    for bench in benches:
        assert bench.wait_for_exit() == 0, bench.read_stderr()


def commit_until_trimmed(cluster: Cluster, *bench_arguments: object) -> None:
    while any(cluster.get_replica_status(replica_id)["first_index"] == 1
              for replica_id in NODE_HOSTS):
        # The verification fails if the log is trimmed before it has read it.
        cluster.run_command("bench", "--duration", 1, *bench_arguments)


def wipe_replica(cluster: Cluster) -> None:
    cluster.cut_power(WIPED_NODE)
    shutil.rmtree(cluster.get_data_directory(WIPED_NODE))


def rejoin_replica(cluster: Cluster, network: Network | None) -> Rejoin:
    """Starts the wiped replica, and waits for the end of its backfill."""
    def count_link_bytes() -> int:
        return network.count_received_bytes(WIPED_ID) if network else 0

    def count_link_bytes_before(event: str) -> int:
        """The last sample before `event`: a later one, after a stall, has the next transfer too."""
        byte_counts = [count_link_bytes()]

        def is_logged() -> bool:
            byte_count = count_link_bytes()
            if event in cluster.nodes[WIPED_NODE].read_stderr():
                return True
            byte_counts.append(byte_count)
            return False

        wait_until(is_logged, f"'{event}' is logged")
        return byte_counts[-1]

    def list_ranges() -> list[tuple[str, str]]:
        """The end time and the first index of each fetched range."""
        return re.findall(r"^(\S+) .* fetched the older indexes (\d+)",
                          cluster.nodes[WIPED_NODE].read_stderr(), re.MULTILINE)

    initial_byte_count = count_link_bytes()
    start_nodes(cluster, network, WIPED_NODE)
    table_link_byte_count = count_link_bytes_before("fetched a session table") - initial_byte_count
    # The catch-up fetches from both peers, and shares the link with the first ranges.
    committed_index = cluster.get_replica_status(0)["committed_index"]
    wait_until(lambda: cluster.get_status()["replicas"][WIPED_ID].get("committed_index", 0)
               >= committed_index, "the catch-up has ended")
    shared_count = len(list_ranges())
    wait_until(lambda: len(list_ranges()) > shared_count, "the next range is fetched")
    shared_count = len(list_ranges())
    initial_byte_count = count_link_bytes()
    wait_until(lambda: not cluster.get_replica_status(WIPED_ID)["backfilling"],
               "the backfill has ended")
    backfill_link_byte_count = count_link_bytes() - initial_byte_count
    cluster.wait_for_full_view()
    events = cluster.nodes[WIPED_NODE].read_stderr()
    table_size, seconds = re.findall(r"session table of (\d+) bytes in (\S+) s", events)[-1]
    sizes = {int(path.stem.split("-")[1]): path.stat().st_size
             for path in list_segments(cluster, WIPED_NODE)}
    ranges = list_ranges()[shared_count - 1:]
    start_time, end_time = (datetime.fromisoformat(ranges[index][0]) for index in (0, -1))
    return Rejoin(Transfer(int(table_size), float(seconds), table_link_byte_count),
                  Transfer(sum(sizes[int(first_index)] for _, first_index in ranges[1:]),
                           (end_time - start_time).total_seconds(), backfill_link_byte_count))
