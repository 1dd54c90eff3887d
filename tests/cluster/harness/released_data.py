"""The archives in tests/cluster/fixtures: cluster directories that a released version wrote."""

import hashlib
import json
import shutil
import tarfile
from pathlib import Path

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import start_engine
from harness.process import Process

FIXTURE_DIRECTORY = Path(__file__).parents[1] / "fixtures"
SNAPSHOT_INTERVAL = 100
# The releases before 0.4.0 whose archives have two closed days, gateway users, `archive/N` and
# `standby`. Commit 6403a968 also calls itself 0.3.0, and stores more.
TWO_DAY_VERSIONS = ("0.3.0", "0.3.0-6403a968")
# By name, the firm and the session number. The user GONE had number 7 of firm 2, and was removed;
# only 6403a968 keeps that number reserved.
GATEWAY_USERS = {"ACME": (0, 7), "ACME2": (0, 5), "BOLT": (1, 7)}


def format_archive_command(cluster: Cluster) -> str:
    return f'cp "$1" {cluster.directory}/archive/$2/'


def read_passwords(cluster: Cluster) -> dict[str, str]:
    """By name, the passwords of GATEWAY_USERS and of GONE in the extracted archive."""
    passwords: dict[str, str] = json.loads(
        (cluster.directory / "record/passwords.json").read_text())
    return passwords


def extract_fixture(cluster: Cluster, archive_name: str) -> None:
    """Also restores the shared memory of killed nodes, whose names depend on the directory."""
    with tarfile.open(FIXTURE_DIRECTORY / archive_name) as archive:
        archive.extractall(cluster.directory)
    cluster.register_cluster_id()
    if (cluster.directory / "archive").exists():
        cluster.set_setting("archive_command", format_archive_command(cluster))
    cluster.directory_hash = hash_directory(cluster.directory)
    restore_shared_memory(cluster.directory, cluster.read_config()["cluster_id"])


def hash_directory(directory: Path) -> str:
    return hashlib.sha256(bytes(directory.resolve())).hexdigest()[:8]


def restore_shared_memory(directory: Path, cluster_id: str) -> None:
    for path in directory.glob("*.shm"):
        shutil.move(path, f"/dev/shm/slotlog-{cluster_id}-{hash_directory(directory)}-{path.stem}")


def start_recording_engines(cluster: Cluster) -> list[Process]:
    return [start_engine(cluster, replica_id, "--snapshot-interval", SNAPSHOT_INTERVAL,
                         program="recording_engine") for replica_id in REPLICA_IDS]
