"""A recovery that makes void an `add-firm` of release 0.3.0."""

import re

import pytest

from harness.cluster import FIRM_COUNT, NODES, Cluster
from test_repeated_key_commands import make_commands_void

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.mark.xfail(reason="a key that is not in `added_firms` is valid without a log entry",
                   raises=pytest.fail.Exception, strict=True)
def test_void_addition_without_added_firms_leaves_no_valid_key(cluster: Cluster) -> None:
    cluster.start()
    with make_commands_void(cluster):
        cluster.read_output("add-firm")
        # The `add-firm` of 0.3.0 did not write `added_firms`.
        config_path = cluster.directory / "cluster.toml"
        text, match_count = re.subn("^added_firms.*", "", config_path.read_text(), flags=re.M)
        assert match_count == 1
        config_path.write_text(text)
    cluster.start_nodes(*NODES)
    cluster.commit_orders(1, firm=0)
    assert "add_firm" not in cluster.read_output("tail", "--quorum", "--json")
    if cluster.run_command("submit", "--firm", FIRM_COUNT, stdin="order\n").returncode == 0:
        pytest.fail(f"firm {FIRM_COUNT} has committed an order, but the log has no add_firm")
