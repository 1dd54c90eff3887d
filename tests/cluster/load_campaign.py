"""The campaign under full load. `make campaign` runs it; the name keeps it out of `make test`."""

import shutil
import signal
from collections.abc import Callable, Iterator
from contextlib import suppress
from pathlib import Path
from random import Random

import pytest

from harness.adversary import BEHAVIORS
from harness.cluster import REPLICAS, Cluster
from harness.load_campaign import LoadCampaign, LoadOptions, start_with_product_defaults

pytestmark = pytest.mark.parametrize("transport", ["shm"])

FIRM_COUNT = 600
MAX_LATENCY_SECONDS = 1.0
# About a second of the log at the full rate, which bounds the memory that a case takes.
RETENTION_SETTINGS = {"retention_bytes": 256 << 20, "segment_bytes": 64 << 20}
# Logs and records grow by about 1 GB per second at the full rate.
MAX_DIRECTORY_BYTES = 24_000_000_000
TOLERATED_FAULTS = ("kill_replica", "pause_replica", "pause_nodes_briefly", "wipe_replica",
                    "roll_back_replica", "wipe_memory_node", "replace_replica", "step_clock",
                    "crash_clients")
OUTAGES = ("kill_two_replicas", "isolate_stale_pair", "kill_all_nodes")
RecordProperty = Callable[[str, int], None]


@pytest.fixture(autouse=True)
def limit_directory_size(request: pytest.FixtureRequest, tmp_path: Path) -> Iterator[None]:
    """Fails a case whose files exceed its module's MAX_DIRECTORY_BYTES, and deletes its logs."""
    def check_size(*_: object) -> None:
        byte_count = 0
        # Retention and faults delete files during the scan.
        with suppress(FileNotFoundError):
            for path in tmp_path.rglob("*"):
                byte_count += path.lstat().st_blocks * 512
        if byte_count > request.module.MAX_DIRECTORY_BYTES:
            pytest.fail(f"{tmp_path} grew to {byte_count} bytes before the cluster recovered")
        signal.alarm(1)

    previous_handler = signal.signal(signal.SIGALRM, check_size)
    signal.alarm(1)
    yield
    signal.alarm(0)
    signal.signal(signal.SIGALRM, previous_handler)
    for directory in list(tmp_path.rglob("segments")):
        shutil.rmtree(directory)
    for path in list(tmp_path.rglob("live-state")):
        path.unlink()


def start_campaign(cluster: Cluster, request: pytest.FixtureRequest,
                   durability: str | None = None, has_retention: bool = True) -> LoadCampaign:
    random = Random(f"{request.config.getoption('--campaign-seed')}/{request.node.name}")
    settings = {"pair_path": random.choice(["unsigned", "signed"]),
                "durability": durability or random.choice(["memory", "disk"])}
    print(settings)
    options = LoadOptions(request.config.getoption("--load-rate"), FIRM_COUNT, MAX_LATENCY_SECONDS)
    start_with_product_defaults(cluster, options.count_all_firms(), **settings,
                                **(RETENTION_SETTINGS if has_retention else {}))
    campaign = LoadCampaign(cluster, random, options)
    campaign.start_load()
    return campaign


def check_promises(campaign: LoadCampaign, record_property: RecordProperty) -> None:
    campaign.stop_load()
    summary = campaign.check_promises()[-1]
    for status in ("committed", "refused"):
        record_property(f"orders {status} during faults", int(str(summary[status])))


@pytest.mark.parametrize("durability", ["memory", "disk"])
@pytest.mark.parametrize("fault", TOLERATED_FAULTS + OUTAGES)
def test_every_firm_is_served_through_a_fault(
        cluster: Cluster, request: pytest.FixtureRequest, record_property: RecordProperty,
        fault: str, durability: str) -> None:
    campaign = start_campaign(cluster, request, durability)
    with campaign.record_fault(fault, "outage" if fault in OUTAGES else "tolerated"):
        getattr(campaign, fault)(campaign.choose_replica())
    check_promises(campaign, record_property)


@pytest.mark.parametrize("durability", ["memory", "disk"])
def test_wiped_replica_fetches_the_whole_log(
        cluster: Cluster, request: pytest.FixtureRequest, record_property: RecordProperty,
        durability: str) -> None:
    campaign = start_campaign(cluster, request, durability, has_retention=False)
    replica = campaign.choose_replica()
    with campaign.record_fault("wipe_replica"):
        campaign.wipe_replica(replica)
    check_promises(campaign, record_property)
    assert cluster.get_replica_status(REPLICAS.index(replica))["first_index"] == 1


@pytest.mark.parametrize("behavior", BEHAVIORS)
def test_every_firm_is_served_through_a_lie(
        cluster: Cluster, request: pytest.FixtureRequest, record_property: RecordProperty,
        behavior: str) -> None:
    campaign = start_campaign(cluster, request)
    with campaign.record_fault(behavior):
        campaign.run_adversary(campaign.choose_replica(), behavior)
    check_promises(campaign, record_property)
