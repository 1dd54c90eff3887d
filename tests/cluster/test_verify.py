"""`slotlog verify` against substituted logs, with the signed checkpoints of a real cluster."""

import json
import shutil
from pathlib import Path

import pytest

from harness.administration import replace_node
from harness.cluster import NODES, REPLICAS, Cluster
from harness.storage import list_segments
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def get_signed_indexes(cluster: Cluster) -> list[int]:
    report = json.loads(cluster.read_output("verify", "--json", "--partial"))
    return [replica["signed_index"] for replica in report["replicas"]]


def write_history(cluster: Cluster) -> None:
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    for _ in range(3):
        cluster.commit_orders(100, payload_size=2000)
    wait_until(lambda: min(get_signed_indexes(cluster)) > 200, "a checkpoint is signed")
    cluster.stop_nodes(*reversed(NODES))


def check_failure(cluster: Cluster, message: str) -> None:
    """With --partial, the missing shutdown records of `other_directory` cause no failure."""
    result = cluster.run_command("verify", "--partial")
    assert result.returncode == 1 and message in result.stdout, result


@pytest.fixture
def other_directory(cluster: Cluster, tmp_path: Path) -> Path:
    """Leaves two histories of one cluster, with the same keys."""
    cluster.initialize(checkpoint_interval_bytes=32 << 10, segment_bytes=64 << 10)
    shutil.copytree(cluster.directory, tmp_path / "genesis")
    write_history(cluster)
    cluster.directory.rename(tmp_path / "other")
    (tmp_path / "genesis").rename(cluster.directory)
    write_history(cluster)
    for node in REPLICAS:
        (cluster.get_data_directory(node) / "shutdown").unlink()
    return tmp_path / "other"


def replace_files(cluster: Cluster, source_directory: Path, name: str) -> None:
    for node in REPLICAS:
        shutil.rmtree(cluster.get_data_directory(node) / name)
        shutil.copytree(source_directory / node / "data" / name,
                        cluster.get_data_directory(node) / name)


def test_substituted_log_fails(cluster: Cluster, other_directory: Path) -> None:
    replace_files(cluster, other_directory, "segments")
    check_failure(cluster, "the chain contradicts the signed checkpoint")
    for node in REPLICAS:
        (cluster.get_data_directory(node) / "checkpoints" / "journal").unlink()
    check_failure(cluster, "the chain lacks the table's batch")

    # Without the replicas' keys, the journal of the substitute has no valid signature.
    replace_files(cluster, other_directory, "checkpoints")
    assert min(get_signed_indexes(cluster)) > 200
    config_path = cluster.directory / "cluster.toml"
    text = config_path.read_text()
    for replica_key, memnode_key in zip(*(cluster.read_config()[f"{role}_keys"]
                                          for role in ("replica", "memnode"))):
        text = memnode_key.join(part.replace(memnode_key, replica_key)
                                for part in text.split(replica_key))
    config_path.write_text(text)
    check_failure(cluster, "is not signed by two replica keys")


@pytest.mark.usefixtures("other_directory")
def test_unseen_replicas_are_named_and_a_shortened_log_fails(cluster: Cluster) -> None:
    for node in ("replica-0", "replica-2"):
        shutil.rmtree(cluster.get_data_directory(node))
    # `other_directory` has removed the shutdown records.
    assert cluster.run_command("verify").returncode == 1
    assert cluster.read_output("verify", "--partial").endswith(
        "verified only replica-1; not seen: replica-0, replica-2\n")
    report = json.loads(cluster.read_output("verify", "--json", "--partial"))
    assert report["unseen_replicas"] == [0, 2]
    for path in list_segments(cluster, "replica-1")[1:]:
        path.unlink()
    check_failure(cluster, "before its signed checkpoint")


def test_checkpoints_that_a_replaced_key_signed_stay_valid(cluster: Cluster) -> None:
    cluster.initialize(checkpoint_interval_bytes=32 << 10)
    write_history(cluster)
    cluster.start_nodes(*NODES)
    for node in ("replica-1", "replica-2"):
        cluster.wait_for_full_view()
        cluster.stop_nodes(node)
        replace_node(cluster, node)
    wait_until(lambda: min(get_signed_indexes(cluster)) > 200, "every replica has the log")
