"""The short forms of fault_campaign.py and load_campaign.py."""

from random import Random

from harness.campaign import Campaign
from harness.cluster import DEFAULT_SETTINGS, Cluster
from harness.load_campaign import LoadCampaign, LoadOptions, start_with_product_defaults
from harness.waiting import TIMEOUT_SECONDS


def test_subscribers_and_engines_agree_through_a_lie_a_kill_and_a_wipe(cluster: Cluster) -> None:
    cluster.stream_rate /= 4
    cluster.start()
    campaign = Campaign(cluster, Random(1))
    campaign.run_adversary("equivocate")
    campaign.check_promises()


def test_every_firm_is_served_through_crashes_and_an_outage(cluster: Cluster) -> None:
    # An overloaded host may stall two replicas, which would cause refusals.
    options = LoadOptions(round(cluster.stream_rate), firm_count=6,
                          max_latency_seconds=TIMEOUT_SECONDS)
    start_with_product_defaults(cluster, options.count_all_firms(),
                                client_grace_period_us=30_000_000, **DEFAULT_SETTINGS)
    campaign = LoadCampaign(cluster, Random(1), options)
    campaign.start_load()
    with campaign.record_fault("crashes"):
        campaign.crash_clients("replica-0")
    with campaign.record_fault("outage", "outage"):
        campaign.kill_two_replicas("replica-1")
    campaign.stop_load()
    campaign.check_promises()
