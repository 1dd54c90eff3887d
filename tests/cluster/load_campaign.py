"""The campaign under full load. `make campaign` runs it; the name keeps it out of `make test`."""

from collections.abc import Callable
from random import Random

import pytest

from harness.adversary import BEHAVIORS
from harness.cluster import Cluster
from harness.load_campaign import LoadCampaign, LoadOptions

pytestmark = pytest.mark.parametrize("transport", ["shm"])

FIRM_COUNT = 600
MAX_LATENCY_SECONDS = 1.0
# About a second of the log at the full rate, which bounds the memory that a case takes.
RETENTION_SETTINGS = {"retention_bytes": 256 << 20, "segment_bytes": 64 << 20}
TOLERATED_FAULTS = ("kill_replica", "pause_replica", "pause_nodes_briefly", "wipe_replica",
                    "roll_back_replica", "wipe_memory_node", "replace_replica", "step_clock",
                    "crash_clients")
OUTAGES = ("kill_two_replicas", "isolate_stale_pair", "kill_all_nodes")
RecordProperty = Callable[[str, int], None]


def start_campaign(cluster: Cluster, request: pytest.FixtureRequest,
                   durability: str | None = None) -> LoadCampaign:
    random = Random(f"{request.config.getoption('--campaign-seed')}/{request.node.name}")
    settings = {"pair_path": random.choice(["unsigned", "signed"]),
                "durability": durability or random.choice(["memory", "disk"])}
    print(settings)
    options = LoadOptions(request.config.getoption("--load-rate"), FIRM_COUNT, MAX_LATENCY_SECONDS)
    return LoadCampaign(cluster, random, options, **settings, **RETENTION_SETTINGS)


def check_promises(campaign: LoadCampaign, record_property: RecordProperty) -> None:
    summary = campaign.check_promises()[-1]
    for status in ("committed", "refused"):
        record_property(f"orders {status} during faults", int(str(summary[status])))


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("fault", TOLERATED_FAULTS + OUTAGES)
def test_every_firm_is_served_through_a_fault(
        cluster: Cluster, request: pytest.FixtureRequest, record_property: RecordProperty,
        fault: str, durability: str) -> None:
    campaign = start_campaign(cluster, request, durability)
    campaign.start_load()
    with campaign.record_fault(fault, "outage" if fault in OUTAGES else "tolerated"):
        getattr(campaign, fault)(campaign.choose_replica())
    check_promises(campaign, record_property)


@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_every_firm_is_served_through_a_lie(
        cluster: Cluster, request: pytest.FixtureRequest, record_property: RecordProperty,
        behavior: str) -> None:
    campaign = start_campaign(cluster, request)
    campaign.run_adversary(campaign.choose_replica(), behavior)
    check_promises(campaign, record_property)
