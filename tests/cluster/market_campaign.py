"""Moves of routing keys beside faults, recoveries and a second operator. It takes minutes."""

from collections.abc import Callable
from dataclasses import replace

import pytest

from harness.cluster import Cluster
from harness.market_campaign import MarketCampaign
from harness.market_checker import (CommandResult, LogState, Probe, find_double_owners,
                                    find_missing_owners, find_omissions, find_wrong_answers,
                                    replay_log)
from harness.network import CLIENT_HOST, Network

STEP_COUNT = 60


@pytest.mark.parametrize("transport", ["network"])
def test_each_key_has_one_owner(cluster: Cluster, network: Network, request: pytest.FixtureRequest,
                                record_property: Callable[[str, object], None]) -> None:
    with network.enter_host(CLIENT_HOST):
        campaign = MarketCampaign(cluster, network, request.config.getoption("--campaign-seed"))
        campaign.run_steps(STEP_COUNT)
    for name, count in sorted(campaign.counts.items()):
        record_property(name, count)


def make_probe(partition: int, start_time: int, owner: int) -> Probe:
    table = {"ACME": owner}
    return Probe(partition, 1, "ACME", start_time, start_time, start_time, start_time + 0.5,
                 owner == partition, LogState(table, table))


def test_checker_finds_two_owners() -> None:
    probes = [make_probe(0, 1, owner=0), make_probe(1, 2, owner=1), make_probe(0, 3, owner=0)]
    assert list(find_double_owners(probes))
    assert not list(find_double_owners(probes[:2]))
    assert not list(find_double_owners([*probes[:2], replace(probes[2], generation=2)]))


def test_checker_finds_no_owner() -> None:
    probes = [make_probe(0, 1, owner=1), make_probe(1, 2, owner=0)]
    assert list(find_missing_owners([probes, probes], 2))
    assert not list(find_missing_owners([probes, probes[:1]], 2))


def test_checker_finds_an_answer_that_contradicts_the_log() -> None:
    probe = make_probe(0, 1, owner=1)
    assert list(find_wrong_answers([replace(probe, is_accepted=True)]))
    assert not list(find_wrong_answers([probe]))


def test_checker_finds_an_omitted_partition() -> None:
    halted = replay_log([{"type": "administration", "index": 1, "action": "halt"}], {})
    result = CommandResult(["halt"], {"partitions": [{"partition": 0}, {"partition": 1}]}, [0, 0])
    assert list(find_omissions([result], [halted, replay_log([], {})]))
    assert not list(find_omissions([result], [halted, halted]))
