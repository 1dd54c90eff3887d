"""Root administers a cluster directory that belongs to the service's user."""

import os
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.storage import wait_until_durable
from harness.waiting import TIMEOUT_SECONDS

SERVICE_USER_ID = 65534
READER_GROUP_ID = 65533

pytestmark = [pytest.mark.parametrize("transport", ["shm"]),
              pytest.mark.skipif(os.geteuid() != 0, reason="needs root")]


@pytest.fixture(autouse=True)
def restrict_umask() -> Iterator[None]:
    previous_umask = os.umask(0o077)
    yield
    os.umask(previous_umask)


def list_files(directory: Path) -> list[Path]:
    """A node replaces its socket file, whoever owns it."""
    return [directory, *(path for path in directory.rglob("*") if not path.is_socket())]


def give_to_service(paths: list[Path]) -> None:
    try:
        for path in paths:
            os.chown(path, SERVICE_USER_ID, SERVICE_USER_ID)
    except OSError:
        pytest.skip("needs the privilege to change owners")


def check_owners(cluster: Cluster) -> None:
    assert [path for path in list_files(cluster.directory)
            if path.stat().st_uid != SERVICE_USER_ID] == []


@pytest.mark.parametrize("uses_import", [False, True])
def test_recover_leaves_the_files_to_the_service(cluster: Cluster, tmp_path: Path,
                                                 uses_import: bool) -> None:
    cluster.start()
    cluster.commit_orders(1000, payload_size=2000)
    wait_until_durable(cluster)
    if uses_import:
        cluster.stop_nodes(*reversed(NODES))
    else:
        cluster.kill_nodes(*NODES)
    cluster.remove_shared_memory("replica-2")
    shutil.rmtree(cluster.directory / "replica-2")
    shutil.rmtree(cluster.directory / "run")
    give_to_service([*list_files(cluster.directory), *cluster.list_shared_memory_files()])

    if uses_import:
        cluster.read_output("recover", "--export", tmp_path / "export")
        assert cluster.run_command("recover", "--confirm",
                                   directory=tmp_path / "export").returncode == 0
        cluster.read_output("recover", "--import", tmp_path / "export")
    else:
        assert "Lost: no acknowledged order" in cluster.read_output("recover", "--confirm")
    check_owners(cluster)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


def test_other_commands_leave_the_files_to_the_service(cluster: Cluster) -> None:
    cluster.directory.mkdir()
    give_to_service([cluster.directory])
    cluster.start(durability="disk")
    cluster.read_output("add-firm")
    cluster.read_output("rotate-key", "subscriber-0")
    cluster.read_output("gateway-user", "FIRM0", "--firm", 0)
    cluster.stop_nodes(*reversed(NODES))
    check_owners(cluster)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


def test_replaced_file_keeps_its_owner_and_mode(cluster: Cluster) -> None:
    cluster.initialize()
    config_path = cluster.directory / "cluster.toml"
    give_to_service([config_path])
    config_path.chmod(0o640)
    cluster.read_output("recover", "--confirm")
    assert cluster.read_config()["generation"] == 2
    status = config_path.stat()
    assert (status.st_uid, status.st_mode & 0o777) == (SERVICE_USER_ID, 0o640)


def test_file_that_its_owner_replaces_keeps_its_mode_and_group(cluster: Cluster) -> None:
    cluster.initialize()
    give_to_service(list_files(cluster.directory))
    config_path = cluster.directory / "cluster.toml"
    os.chown(config_path, SERVICE_USER_ID, READER_GROUP_ID)
    config_path.chmod(0o640)
    # The capability only lets the user reach the program and the test's directory.
    subprocess.run(["setpriv", f"--reuid={SERVICE_USER_ID}", f"--regid={SERVICE_USER_ID}",
                    f"--groups={READER_GROUP_ID}", "--inh-caps=+dac_read_search",
                    "--ambient-caps=+dac_read_search", cluster.program, "recover",
                    cluster.directory, "--confirm"], check=True, timeout=TIMEOUT_SECONDS)
    assert cluster.read_config()["generation"] == 2
    status = config_path.stat()
    assert (status.st_gid, status.st_mode & 0o777) == (READER_GROUP_ID, 0o640)


def test_start_leaves_the_archiving_directory_to_the_service(cluster: Cluster) -> None:
    cluster.initialize(archive_command="true")
    give_to_service(list_files(cluster.directory))
    cluster.start_nodes(*NODES)
    cluster.commit_orders(1)
    cluster.stop_nodes(*reversed(NODES))
    check_owners(cluster)


def test_successor_leaves_its_keys_and_bundles_to_the_service(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(1)
    wait_until_durable(cluster)
    cluster.stop_nodes(*reversed(NODES))
    predecessor = cluster.directory.rename(cluster.directory.with_name("predecessor"))
    cluster.directory.mkdir()
    give_to_service([cluster.directory])
    cluster.read_output("init", "--from-cluster", predecessor, "--from-archive",
                        predecessor / "replica-0", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3",
                        "--memnode-hosts", "127.0.0.4,127.0.0.5,127.0.0.6")
    check_owners(cluster)
    assert {path.stat().st_mode & 0o777 for path in cluster.directory.rglob("*.key")} == {0o600}


def test_new_directories_need_no_flags_of_renameat2(cluster: Cluster) -> None:
    cluster.directory.mkdir()
    give_to_service([cluster.directory])
    cluster.command_prefix = ["env", f"LD_PRELOAD={cluster.bin_directory}/file_faults.so",
                              "SLOTLOG_NO_RENAME_FLAGS=1"]
    assert cluster.start_command("init", "--firms", 1).wait_for_exit() == 0
    check_owners(cluster)
