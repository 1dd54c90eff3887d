"""The procedure of docs/deployment.md for a host that is reinstalled."""

import json
import shutil
from pathlib import Path

import pytest

from harness.cluster import Cluster
from harness.hosts import Hosts


@pytest.mark.parametrize("transport", ["network"])
def test_reinstalled_host_joins_after_both_others_were_replaced(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    hosts = Hosts(cluster, spare_count=0)
    cluster.commit_orders(10)
    for host_id in (1, 2):
        hosts.destroy_host(host_id)
        output = cluster.read_output("replace-host", "--id", host_id, "--host",
                                     f"127.0.0.{host_id + 3}")
        bundle = Path(json.loads(output)["bundle"])
        cluster.start_nodes(*hosts.list_nodes(host_id), directory=bundle)
        cluster.wait_until_healthy()

    directory = tmp_path / "reinstalled"
    shutil.copytree(hosts.get_directory(0) / "keys", directory / "keys")
    hosts.destroy_host(0)
    shutil.copy(bundle / "cluster.toml", directory)
    if (bundle / "membership").exists():
        shutil.copytree(bundle / "membership", directory / "membership")
    cluster.start_nodes(*hosts.list_nodes(0), directory=directory)
    cluster.wait_until_healthy()
    cluster.commit_orders(10)
    cluster.check_promises()
