"""A host that is restored from a machine image, with its shared memory."""

import json
import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster

pytestmark = pytest.mark.parametrize("transport", ["network"])

HOSTS = [(f"memnode-{host_id}", f"replica-{host_id}") for host_id in range(3)]


@pytest.mark.xfail(reason="no file of a restored host shows that its state is outdated",
                   raises=pytest.fail.Exception, strict=True)
def test_restored_host_and_a_lagging_host_do_not_fork_the_log(cluster: Cluster,
                                                              tmp_path: Path) -> None:
    cluster.start()
    cluster.commit_orders(1)
    cluster.wait_until_healthy()
    cluster.kill_nodes(*HOSTS[2])
    for node in HOSTS[0]:
        cluster.nodes[node].pause()
    image_paths = {}
    for node in HOSTS[0]:
        shutil.copytree(cluster.directory / node, tmp_path / node)
        for path in cluster.list_shared_memory_files(node):
            image_paths[path] = shutil.copy(path, tmp_path)
    for node in HOSTS[0]:
        cluster.nodes[node].resume()
    cluster.commit_orders(1, firm=1)

    cluster.kill_nodes(*HOSTS[0], *HOSTS[1])
    for node in HOSTS[0]:
        shutil.rmtree(cluster.directory / node)
        shutil.move(tmp_path / node, cluster.directory)
    for path, image_path in image_paths.items():
        shutil.copy(image_path, path)
    cluster.start_nodes(*HOSTS[0], *HOSTS[2])
    result = cluster.run_command("submit", "--firm", 2, "--timeout", 30, stdin="order\n")
    if result.returncode != 0:
        return
    cluster.wait_for_entry(json.loads(result.stdout)["index"], replica_id=2)
    if not any(entry.get("firm") == 1 for entry in cluster.read_log(2)):
        pytest.fail("the log continues without the acknowledged order of firm 1")
