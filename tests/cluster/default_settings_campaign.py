"""No refusal and no view change with the default timeouts. `make campaign` runs these cases.

They need an otherwise idle host: a stall of one failure timeout changes the view.
"""

import pytest

from harness.cluster import FIRM_COUNT, Cluster
from harness.load_campaign import start_with_product_defaults
from test_faulty_clients import (BATCH_BEHAVIORS, BEHAVIORS, FAULTY_FIRM, check_faulty_batches,
                                 check_omitted_replica, check_retraction, run_beside_load)
from test_maintenance import check_rolling_restart


@pytest.fixture(autouse=True)
def start_cluster(cluster: Cluster) -> None:
    start_with_product_defaults(cluster, FIRM_COUNT)


@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_faulty_firm_causes_no_view_change(cluster: Cluster, behavior: str) -> None:
    run_beside_load(cluster, behavior)
    cluster.commit_orders(10, firm=FAULTY_FIRM)


@pytest.mark.parametrize("omits_leader", [True, False])
def test_firm_that_omits_a_replica_delays_only_itself(cluster: Cluster, omits_leader: bool) -> None:
    check_omitted_replica(cluster, omits_leader)


def test_direct_firm_that_equivocates_causes_a_retraction(cluster: Cluster) -> None:
    check_retraction(cluster)


@pytest.mark.parametrize("behavior", BATCH_BEHAVIORS)
def test_orders_of_faulty_batches_commit_once_and_in_order(cluster: Cluster, behavior: str) -> None:
    check_faulty_batches(cluster, behavior)


def test_rolling_restart_refuses_nothing(cluster: Cluster) -> None:
    check_rolling_restart(cluster)
