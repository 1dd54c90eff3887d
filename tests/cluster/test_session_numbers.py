"""An automatic session number never supersedes a live session."""

import shutil

import pytest

from harness.administration import copy_credentials
from harness.cluster import REPLICAS, Cluster
from harness.python_package import load_package, wait_for_status
from harness.waiting import wait_until


def list_opens(cluster: Cluster, firm: int) -> list[tuple[int, int]]:
    return [(entry["session"], entry["generation"]) for entry in cluster.read_log(0)
            if entry["type"] == "session_open" and entry["firm"] == firm]


def replace_key_file(cluster: Cluster, firm: int) -> None:
    path = cluster.directory / "keys" / f"firm-{firm}.key"
    shutil.copy2(path, path.with_suffix(".copy")).rename(path)


def test_replaced_key_file_supersedes_no_session(cluster: Cluster) -> None:
    cluster.start()
    submitters = []
    for _ in range(3):
        submitters.append(cluster.start_submitter(0))
        submitters[-1].start_stream()
        submitters[-1].wait_for_commits()
        replace_key_file(cluster, 0)
    assert [submitter.finish() for submitter in submitters] == [0] * 3
    cluster.check_promises()
    assert list_opens(cluster, 0) == [(0, 1), (1, 1), (2, 1)]


@pytest.mark.parametrize("transport", ["network"])
def test_shared_link_takes_no_number_of_another_host(cluster: Cluster,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    cluster.start(lane_count=1)
    submitter = cluster.start_submitter(1, directory=copy_credentials(cluster))
    submitter.start_stream()
    submitter.wait_for_commits()
    slotlog = load_package(cluster, monkeypatch)
    with slotlog.Client(cluster.directory) as client:
        for session in [client.open_session(firm) for firm in (0, 1)]:
            wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        assert submitter.finish() == 0
    cluster.check_promises()
    assert list_opens(cluster, 1) == [(0, 1), (1, 1)]


@pytest.mark.parametrize("transport", ["network"])
def test_withdrawn_open_does_not_free_a_live_number(cluster: Cluster,
                                                    monkeypatch: pytest.MonkeyPatch) -> None:
    """The loser of two simultaneous opens also takes the slot's attachment, and then drops it."""
    cluster.start(disconnect_timeout_us=60_000_000, network_path="tcp")
    slotlog = load_package(cluster, monkeypatch)
    with (slotlog.Client(copy_credentials(cluster, "first")) as winner,
          slotlog.Client(copy_credentials(cluster, "second")) as loser):
        # The winner is not polled afterwards, so it does not attach again.
        wait_for_status(winner, winner.open_session(0), slotlog.SessionStatus.OPEN)
        wait_for_status(loser, loser.open_session(0, 7), slotlog.SessionStatus.OPEN)
        # Without answers, the loser sends its attachment and no open.
        for replica in REPLICAS:
            cluster.nodes[replica].pause()
        session = loser.open_session(0, 0)
        loser.wait(0)
        loser.close_session(session)
        for replica in REPLICAS:
            cluster.nodes[replica].resume()
        wait_for_status(loser, loser.open_session(0, 6), slotlog.SessionStatus.OPEN)
        cluster.commit_orders(1)
    cluster.check_promises()
    assert list_opens(cluster, 0) == [(0, 1), (7, 1), (6, 1), (1, 1)]


@pytest.mark.parametrize("transport", ["shm"])
def test_simultaneous_processes_all_get_a_number(cluster: Cluster) -> None:
    cluster.start()
    directories = [copy_credentials(cluster, f"copy-{index}") for index in range(4)]
    submitters = [cluster.start_submitter(firm, directory=directory)
                  for firm in range(8) for directory in directories]
    for submitter in submitters:
        submitter.send_orders(1)
    wait_until(lambda: all(submitter.count_outcomes("committed") for submitter in submitters),
               "every process has committed an order")
    for submitter in submitters:
        submitter.send_orders(1)
    assert [submitter.finish() for submitter in submitters] == [0] * len(submitters)


@pytest.mark.parametrize("transport", ["network"])
def test_killed_loser_does_not_free_a_live_number(cluster: Cluster,
                                                  monkeypatch: pytest.MonkeyPatch) -> None:
    """The loser's links close while they have the slot's attachment."""
    cluster.start(disconnect_timeout_us=60_000_000)
    slotlog = load_package(cluster, monkeypatch)
    with slotlog.Client(copy_credentials(cluster, "first")) as winner:
        # The winner is not polled afterwards, so it does not attach again.
        wait_for_status(winner, winner.open_session(0), slotlog.SessionStatus.OPEN)
        with slotlog.Client(copy_credentials(cluster, "second")) as loser:
            wait_for_status(loser, loser.open_session(0, 7), slotlog.SessionStatus.OPEN)
            # One pass sends the attachment, and the open would follow in a later one.
            loser.open_session(0, 0)
            loser.wait(0)
            cluster.commit_orders(1, firm=1)
        wait_until(lambda: any(entry["type"] == "session_disconnect" and entry["session"] == 7
                               for entry in cluster.read_log(0)), "the loser is disconnected")
        cluster.commit_orders(1)
        disconnects = [entry["session"] for entry in cluster.read_log(0)
                       if entry["type"] == "session_disconnect"]
    cluster.check_promises()
    assert list_opens(cluster, 0) == [(0, 1), (7, 1), (1, 1)]
    assert disconnects == [7]


def test_restarted_process_gets_its_number_again(cluster: Cluster) -> None:
    cluster.start()
    for _ in range(3):
        submitter = cluster.start_submitter(0)
        submitter.start_stream()
        submitter.wait_for_commits()
        submitter.abort()
    cluster.check_promises()
    assert list_opens(cluster, 0) == [(0, 1), (0, 2), (0, 3)]
