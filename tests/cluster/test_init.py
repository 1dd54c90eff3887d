"""`slotlog init`, and every command's reaction to a bad cluster directory."""

import stat
from pathlib import Path

import pytest

from harness.cluster import FIRM_COUNT, Cluster

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def list_key_names(directory: Path) -> set[str]:
    return {path.stem for path in directory.rglob("*.key")}


def test_defaults_to_600_firms_on_shared_memory(cluster: Cluster) -> None:
    assert cluster.read_output("init") == ""
    config = cluster.read_config()
    assert len(config["firm_keys"]) == 600
    assert config["node_transport"] == config["firm_transport"] == "shm"
    assert "replica_addresses" not in config


def test_keys_are_private_and_outside_the_data_directories(cluster: Cluster) -> None:
    cluster.initialize()
    keys = list(cluster.directory.rglob("*.key"))
    assert len(keys) == FIRM_COUNT + 13
    assert {key.parent.name for key in keys} == {"keys"}
    assert {stat.S_IMODE(key.stat().st_mode) for key in keys} == {0o600}


def test_network_transport_listens_on_loopback_by_default(cluster: Cluster) -> None:
    cluster.read_output("init", "--firms", 1, "--transport", "network", "--base-port", 20000)
    config = cluster.read_config()
    assert config["replica_addresses"] + config["memnode_addresses"] == [
        f"127.0.0.1:{port}" for port in range(20000, 20006)]


def test_each_bundle_holds_only_its_own_keys(cluster: Cluster) -> None:
    cluster.read_output("init", "--firms", 2, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--memnode-hosts", "127.0.0.1,127.0.0.4,127.0.0.4", "--colocate-memnodes")
    bundles = {path.name: list_key_names(path) for path in cluster.directory.glob("bundles/*")}
    assert bundles == {
        "host-127.0.0.1": {"replica-0", "engine-0", "memnode-0"},
        "host-127.0.0.2": {"replica-1", "engine-1"},
        "host-127.0.0.3": {"replica-2", "engine-2"},
        "host-127.0.0.4": {"memnode-1", "memnode-2"},
        **{name: {name} for name in ("firm-0", "firm-1", "subscriber-0", "operator-0",
                                     "gateway-0", "reader-0")},
    }


def test_replace_node_keeps_memory_nodes_off_the_hosts_of_replicas(cluster: Cluster) -> None:
    cluster.read_output("init", "--firms", 1, "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--memnode-hosts", "127.0.0.4,127.0.0.5,127.0.0.6")
    config = cluster.read_config()
    address = config["memnode_addresses"][0].replace("127.0.0.4", "127.0.0.2")
    result = cluster.run_command("replace-node", "memnode-0", "--address", address)
    assert result.returncode == 2 and "--colocate-memnodes" in result.stderr
    assert cluster.read_config() == config
    cluster.register_cluster_id()
    cluster.start_nodes("memnode-1", "memnode-2", "replica-0", "replica-1", "replica-2")
    cluster.wait_for_full_view()
    cluster.read_output("replace-node", "memnode-0", "--address", address, "--colocate-memnodes")
    assert cluster.read_config()["memnode_addresses"][0] == address


def test_refuses_a_directory_that_is_not_empty(cluster: Cluster) -> None:
    cluster.directory.mkdir()
    (cluster.directory / "notes.txt").write_text("keep")
    for subcommand in ("init", "up"):
        result = cluster.run_command(subcommand)
        assert result.returncode == 2 and "not empty" in result.stderr
    assert [path.name for path in cluster.directory.iterdir()] == ["notes.txt"]


@pytest.mark.parametrize("arguments, expected_message", [
    ("--firms 0", "--firms"),
    ("--firms -1", "--firms"),
    ("--firms 1.5", "--firms"),
    ("--transport sctp", "--transport"),
    ("--hosts 127.0.0.1,127.0.0.2", "expected 3 hosts"),
    ("--hosts 127.0.0.1:80,127.0.0.2,127.0.0.3", "without a port"),
    ("--hosts 127.0.0.1,127.0.0.2,127.0.0.3 --transport shm", "network, xdp or rdma transport"),
    ("--memnode-hosts 127.0.0.1,127.0.0.2,127.0.0.3", "requires --hosts"),
    ("--colocate-memnodes", "requires --hosts"),
    ("--hosts 127.0.0.1,127.0.0.2,127.0.0.3", "--memnode-hosts D,E,F or --colocate-memnodes"),
    ("--hosts 127.0.0.2,127.0.0.3,localhost --memnode-hosts 127.0.0.4,LOCALHOST,127.0.0.5",
     "host 'localhost' would run a replica and a trusted memory node"),
    ("--transport network --base-port 65533", "base port"),
    ("--buffer-size 1KiB", "write_ahead_buffer_bytes"),
    ("--set durability=tape", '"memory" or "disk"'),
    ("--set color=red", "unknown key 'color'"),
])
def test_refuses_a_bad_option(cluster: Cluster, arguments: str, expected_message: str) -> None:
    result = cluster.run_command("init", *arguments.split())
    assert result.returncode == 2 and expected_message in result.stderr
    assert not cluster.directory.exists()


def test_a_setting_may_contain_commas(cluster: Cluster) -> None:
    command = 'rsync --chmod=u+r,g+r "$1" archive/'
    cluster.initialize(archive_command=command)
    assert cluster.read_config()["archive_command"] == command


@pytest.mark.parametrize("command", [
    "status", "replica --id 0", "memnode --id 0", "submit --firm 0", "tail --replica 0", "verify",
    "recover", "bench",
])
def test_command_names_a_missing_or_bad_configuration(cluster: Cluster, command: str) -> None:
    result = cluster.run_command(*command.split())
    assert result.returncode == 2 and "cluster.toml" in result.stderr

    cluster.initialize()
    config_path = cluster.directory / "cluster.toml"
    config_path.write_text("durabilty = 'disk'\n" + config_path.read_text())
    result = cluster.run_command(*command.split())
    assert result.returncode == 2 and "line 1: unknown key 'durabilty'" in result.stderr
