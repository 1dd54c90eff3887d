"""The promises under faults and operators' commands, with the default settings on each transport.

`make campaign` runs it; the name keeps it out of `make test`. It needs an idle machine.
"""

import json
import shutil
import time
from dataclasses import replace
from random import Random

import pytest

from harness.cluster import Cluster
from harness.faults import OUTAGE_SECONDS
from harness.load_campaign import (LoadOptions, get_record_directory, start_gateways,
                                   start_with_product_defaults)
from harness.load_record import Action
from harness.operations_campaign import SPARE_RECORD_NAME, OperationsCampaign
from harness.partition_cluster import list_partitions, start_partitions
from harness.promotion_campaign import PromotionCampaign
from harness.standby import copy_client_files
from load_campaign import FIRM_COUNT, limit_directory_size  # noqa: F401

# One machine runs both ends of every network link.
NETWORK_DIVISOR = 3
# Nothing is trimmed, and a promotion takes over 10 s.
MAX_DIRECTORY_BYTES = 48_000_000_000
BATCH_BEHAVIORS = ("split-batches", "false-batch-acknowledgments", "false-batch-echoes")


@pytest.fixture
def options(request: pytest.FixtureRequest, transport: str) -> LoadOptions:
    rate = request.config.getoption("--load-rate") // (1 if transport == "shm" else NETWORK_DIVISOR)
    return LoadOptions(rate, FIRM_COUNT, request.config.getoption("--max-latency"))


@pytest.fixture
def random(request: pytest.FixtureRequest) -> Random:
    return Random(f"{request.config.getoption('--campaign-seed')}/{request.node.name}")


def start_campaign(cluster: Cluster, random: Random, options: LoadOptions, *arguments: object,
                   **settings: object) -> PromotionCampaign:
    start_with_product_defaults(cluster, options.count_all_firms(), *arguments, **settings)
    campaign = PromotionCampaign(cluster, random, options)
    campaign.start_load()
    return campaign


def check_promises(*campaigns: OperationsCampaign) -> None:
    for campaign in campaigns:
        campaign.stop_load()
    for campaign in campaigns:
        campaign.check_promises()


def test_crashes(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    campaign = start_campaign(cluster, random, options)
    for fault in (campaign.wipe_replica, campaign.pause_replica, campaign.crash_clients):
        with campaign.record_fault(fault.__name__):
            fault(campaign.choose_replica())
    with campaign.record_fault("kill_two_replicas", "outage"):
        campaign.kill_two_replicas(campaign.choose_replica())
    check_promises(campaign)


def test_lie_about_batches(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    campaign = start_campaign(cluster, random, options)
    behavior = random.choice(BATCH_BEHAVIORS)
    with campaign.record_fault(behavior):
        campaign.run_adversary(campaign.choose_replica(), behavior)
    check_promises(campaign)


def test_trading_day(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    campaign = start_campaign(cluster, random, options)
    for step in (campaign.switch_gateways, campaign.suspend_firm, campaign.close_day):
        with campaign.record_fault(step.__name__):
            step()
    with campaign.record_fault("halt_trading", "outage"):
        campaign.halt_trading(campaign.choose_replica())
    check_promises(campaign)


def test_spare(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    command = (f"{cluster.bin_directory / 'load_engine'} --snapshot-interval {options.rate} "
               f"--output {get_record_directory(cluster) / SPARE_RECORD_NAME}")
    campaign = start_campaign(cluster, random, options, "--spares", 1, spare_engine_command=command)
    cluster.start_nodes("spare-0")
    with campaign.record_fault("lose_host"):
        campaign.lose_host(campaign.choose_replica())
    check_promises(campaign)
    assert (get_record_directory(cluster) / SPARE_RECORD_NAME).exists()


@pytest.mark.parametrize("remedy", ["fail_over", "recover_from_power_loss"])
def test_loss_of_all_hosts(cluster: Cluster, random: Random, options: LoadOptions,
                           remedy: str) -> None:
    campaign = start_campaign(cluster, random, options)
    with campaign.record_fault("close_day"):
        campaign.close_day()
    campaign.start_standby()
    getattr(campaign, remedy)()
    check_promises(campaign)


@pytest.mark.parametrize("transport", ["network"])
def test_planned_promotion_and_fail_back(cluster: Cluster, random: Random,
                                         options: LoadOptions) -> None:
    """The standby's first source lies in the promotion, and the fail-back crashes at each step."""
    campaign = start_campaign(cluster, random, options)
    first_site = cluster.directory
    campaign.start_standby(copy_client_files(first_site, first_site.with_name("second-site")))
    campaign.start_lying("replica-0", random.choice(BATCH_BEHAVIORS))
    campaign.promote_planned()
    shutil.copy(cluster.directory / "cluster.toml", first_site)
    campaign.start_standby(first_site, "--from-replica", 1)
    campaign.promote_planned(has_crashes=True)
    check_promises(campaign)


@pytest.mark.parametrize("transport", ["network"])
def test_unplanned_promotion(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    campaign = start_campaign(cluster, random, options)
    campaign.start_standby(
        copy_client_files(cluster.directory, cluster.directory.with_name("second-site")))
    campaign.start_lying("replica-0", random.choice(BATCH_BEHAVIORS))
    campaign.promote_beside_partitioned_site()
    check_promises(campaign)


def test_market(cluster: Cluster, random: Random, options: LoadOptions) -> None:
    """Each of two partitions has half of the load. One's outage excuses no delay in the other."""
    def run_market_command(subcommand: str, action: Action) -> None:
        results = json.loads(cluster.read_output(subcommand))["partitions"]
        for campaign, result in zip(campaigns, results, strict=True):
            campaign.expect_command(result["index"], action)

    cluster.read_output("init", "--partitions", 2, "--firms", options.count_all_firms(),
                        "--transport", cluster.transport)
    partitions = list_partitions(cluster)
    start_partitions(partitions)
    campaigns = [OperationsCampaign(partition, random, replace(options, rate=options.rate // 2))
                 for partition in partitions]
    gateways = start_gateways(cluster)
    for number, campaign in enumerate(campaigns):
        campaign.start_load(gateways, number)

    stopped, other = random.sample(campaigns, 2)
    with stopped.record_fault("kill_two_replicas", "outage"), other.record_fault("other's outage"):
        stopped.kill_two_replicas(stopped.choose_replica())
    with other.record_fault("wipe_replica"):
        other.wipe_replica(other.choose_replica())
    run_market_command("close-day", Action.CLOSE_DAY)
    for campaign in campaigns:
        campaign.reconnect_users_after_close()
    with stopped.record_fault("halt", "outage"), other.record_fault("halt", "outage"):
        run_market_command("halt", Action.HALT)
        time.sleep(OUTAGE_SECONDS)
        run_market_command("resume", Action.RESUME)
    check_promises(*campaigns)
