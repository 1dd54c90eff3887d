"""Shared memory that is too small, unlinked or truncated."""

import os
import re
import stat
import subprocess
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.load import run_checked_load

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def test_too_little_shared_memory_fails_with_the_byte_count(cluster: Cluster,
                                                            tmp_path: Path) -> None:
    mount_point = tmp_path / "tmpfs"
    mount_point.mkdir()
    with_small_tmpfs = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                        'mount -t tmpfs -o size=1m none "$0" && exec "$@"', str(mount_point)]
    if subprocess.run([*with_small_tmpfs, "true"]).returncode != 0:
        pytest.skip("lacks the privilege to mount a tmpfs in a private namespace")

    buffer_size = 16 << 20
    cluster.initialize(shared_memory_directory=mount_point, write_ahead_buffer_bytes=buffer_size)
    cluster.command_prefix = with_small_tmpfs
    for process in (cluster.start_command("replica", "--id", 0), cluster.start_command("up")):
        assert process.wait_for_exit() == 1
        needed = re.search(r"needs (\d+) bytes and \d+ are available", process.read_stderr())
        assert needed and int(needed[1]) >= buffer_size
        assert process.read_stdout() == ""


def test_unlinking_live_files_crashes_no_node(cluster: Cluster) -> None:
    cluster.start()
    with run_checked_load(cluster) as load:
        modes = [stat.S_IMODE(path.stat().st_mode) for path in cluster.list_shared_memory_files()]
        assert modes == [0o600] * len(NODES)
        cluster.remove_shared_memory()
        load.wait_for_commits()

    cluster.stop_nodes(*reversed(NODES))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


def test_removed_buffers_are_restored_and_survive_a_kill(cluster: Cluster) -> None:
    cluster.start()
    with run_checked_load(cluster) as load:
        cluster.remove_shared_memory()
        cluster.wait_until_healthy()
        load.wait_for_commits()
    cluster.kill_nodes(*NODES)
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    cluster.check_promises()


def test_a_client_cannot_resize_its_rings(cluster: Cluster) -> None:
    cluster.start()
    with run_checked_load(cluster) as load:
        mappings = Path(f"/proc/{load.submitters[0].process.pid}/map_files")
        try:
            rings = [os.open(path, os.O_RDWR) for path in mappings.iterdir()
                     if os.readlink(path).startswith("/memfd:")]
        except PermissionError:
            pytest.skip("lacks the privilege to open a child process's mappings")
        assert rings
        for ring in rings:
            for size in (0, os.fstat(ring).st_size * 2):
                with pytest.raises(PermissionError):
                    os.ftruncate(ring, size)
            os.close(ring)
