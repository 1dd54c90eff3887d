"""A repeat of `close-day` or `send-message --id` has no further effect."""

import json
import shutil

import pytest

from harness.audit import assert_failure
from harness.cluster import NODES, Cluster
from harness.engines import start_engines
from harness.storage import wait_until_durable
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def close_day(cluster: Cluster, *arguments: object) -> tuple[int, int]:
    result = json.loads(cluster.read_output("close-day", *arguments))
    return result["day"], result["index"]


def list_indexes(cluster: Cluster, action: str) -> list[int]:
    """Commits a command first, so that the log is complete."""
    output = cluster.read_output("set-rate-limit", "--firm", 0, "--rate", 0)
    cluster.wait_for_entry(json.loads(output)["index"])
    return [entry["index"] for entry in cluster.read_log(0) if entry.get("action") == action]


def restart_from_checkpoints(cluster: Cluster) -> None:
    wait_until_durable(cluster)
    cluster.stop_nodes(*reversed(NODES))
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()


def test_only_an_order_or_a_resume_starts_a_day_to_close(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(3)
    first = close_day(cluster)
    assert close_day(cluster) == first

    # A session without orders, a message and a halt are in day 2.
    cluster.commit_orders(0)
    cluster.read_output("send-message", "note")
    cluster.read_output("halt")
    assert close_day(cluster) == first
    restart_from_checkpoints(cluster)
    assert close_day(cluster) == first

    cluster.read_output("resume")
    second = close_day(cluster)
    # Trading is open, so this resume changes no state.
    cluster.read_output("resume")
    third = close_day(cluster)
    # These take the order into a checkpoint, and thus out of the replay at the restart.
    cluster.commit_orders(200, payload_size=4096)
    restart_from_checkpoints(cluster)
    fourth = close_day(cluster)
    assert [first, second, third, fourth] == list(enumerate(list_indexes(cluster, "close_day"), 1))


def test_halted_orders_start_no_day_to_close(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster)
    cluster.wait_until_healthy()
    cluster.read_output("halt")
    first = close_day(cluster)
    cluster.commit_orders(1)
    cluster.read_output("halt")
    assert close_day(cluster) == first
    cluster.read_output("resume")
    cluster.read_output("halt")
    assert close_day(cluster)[0] == 2


def test_ticks_are_not_orders(cluster: Cluster) -> None:
    cluster.start()
    start_engines(cluster, "scripted_engine")
    cluster.wait_until_healthy()
    first = close_day(cluster)
    index = json.loads(cluster.read_output("send-message", "timer 1"))["index"]
    wait_until(lambda: any(entry["type"] == "tick" for entry in cluster.read_log(0)[index:]),
               "a tick follows the close")
    assert close_day(cluster) == first


def test_named_day_is_closed_once(cluster: Cluster) -> None:
    cluster.start()
    processes = [cluster.start_command("close-day", "--day", 1) for _ in range(4)]
    assert [process.wait_for_exit() for process in processes] == [0] * 4
    assert {json.loads(process.read_stdout())["index"] for process in processes} == {1}
    cluster.commit_orders(3)
    assert close_day(cluster, "--day", 1) == (1, 1)
    assert_failure(cluster.run_command("close-day", "--day", 3), 2, "the current day is 2")
    assert cluster.run_command("close-day", "--day", 0).returncode == 2

    # The third day has no entry but its close.
    closes = [(1, 1), close_day(cluster, "--day", 2), close_day(cluster, "--day", 3)]
    restart_from_checkpoints(cluster)
    assert [close_day(cluster, "--day", day) for day in (1, 2, 3)] == closes
    assert closes == list(enumerate(list_indexes(cluster, "close_day"), 1))


def test_message_id_is_logged_once(cluster: Cluster) -> None:
    cluster.start()
    arguments = ("send-message", "auction", "--id", "open-1")
    processes = [cluster.start_command(*arguments) for _ in range(4)]
    assert [process.wait_for_exit() for process in processes] == [0] * 4
    assert {process.read_stdout() for process in processes} == {'{"index":1}\n'}
    assert json.loads(cluster.read_output("send-message", "auction", "--id", "open-2")) == {
        "index": 2}
    assert_failure(cluster.run_command("send-message", "other", "--id", "open-1"), 2,
                   "another message at index 1")
    assert_failure(cluster.run_command("send-message", "other", "--id", ""), 2, "--id is empty")

    close_day(cluster)
    restart_from_checkpoints(cluster)
    cluster.stop_nodes("replica-1")
    shutil.rmtree(cluster.get_data_directory("replica-1"))
    cluster.start_nodes("replica-1")
    cluster.wait_for_full_view()
    cluster.stop_nodes("replica-2")
    assert json.loads(cluster.read_output(*arguments)) == {"index": 1}
    assert list_indexes(cluster, "send_message") == [1, 2]
    # Readers see neither the id nor the day's number.
    assert {(entry["subject"], entry["rate_limit"]) for entry in cluster.read_log(0)} == {(0, 0)}


def test_halt_of_a_halted_cluster_logs_one_entry(cluster: Cluster) -> None:
    cluster.start()
    output = cluster.read_output("halt")
    assert cluster.read_output("halt") == output
    assert (list_indexes(cluster, "begin_halt"), list_indexes(cluster, "halt")) == ([1], [2, 3])
