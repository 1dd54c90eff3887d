"""The operator's commands on a market, also while one of its partitions is down."""

import fcntl
import json
import shutil
import socket
from pathlib import Path

import pytest

from harness.cluster import FIRM_COUNT, Cluster
from harness.market import Market, list_failed_partitions, read_config
from harness.metrics import scrape_url
from harness.waiting import wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


@pytest.fixture
def market(cluster: Cluster) -> Market:
    return Market(cluster)


def test_a_suspension_and_a_halt_that_miss_a_partition_are_incomplete(market: Market) -> None:
    cluster = market.cluster
    market.start(2)
    assert [item["partition"] for item in market.wait_for_disagreements()["partitions"]] == [0, 1]
    market.stop_partitions(1)
    result = cluster.run_command("status", "--check")
    assert result.returncode == 1 and "1." in result.stdout.splitlines()[0]
    report = json.loads(market.run_incomplete(1, "suspend-firm", "--firm", 3))
    assert not report["complete"] and "error" in report["partitions"][1]
    market.run_incomplete(1, "halt")
    market.start_partitions(1)

    status = market.wait_for_disagreements("trading", "firms")
    assert not status["healthy"]
    assert status["disagreements"][0]["groups"] == [{"value": "halted", "partitions": [0]},
                                                    {"value": "open", "partitions": [1]}]
    samples = [{line for line in scrape_url(partition["replicas"][0]["metrics_url"]).splitlines()
                if line.startswith("slotlog_market_state")} for partition in status["partitions"]]
    assert sorted(line.split('"')[1] for line in samples[0] - samples[1]) == ["firms", "trading"]

    assert market.read_json("suspend-firm", "--firm", 3)["complete"]
    assert market.read_json("resume")["state"] == "open"
    market.wait_for_disagreements()
    assert market.read_json("show-firm", "--firm", 3)["status"] == "suspended"
    assert market.read_json("wait-healthy")["healthy"]


def test_a_repeated_close_brings_all_partitions_to_one_day(market: Market) -> None:
    market.start(2)
    market.stop_partitions(0)
    market.run_incomplete(0, "close-day", "--day", 1)
    assert market.submit_order(1, firm=0)
    market.start_partitions(0)
    market.wait_for_disagreements("day")
    assert market.read_json("close-day")["day"] == 1
    market.wait_for_disagreements()
    # Only partition 1 has an order on day 2, and none on day 3.
    assert [market.read_json("close-day")["day"] for _ in range(2)] == [2, 2]
    assert market.cluster.run_command("close-day", "--day", 4).returncode == 2

    for day in (3, 4):
        market.read_json("close-day", "--partition", 1, "--day", day)
    assert market.read_json("close-day")["day"] == 4
    assert market.wait_for_disagreements()["partitions"][0]["replicas"][0]["day"] == 5

    assert market.cluster.run_command("send-message", "auction").returncode == 2
    market.read_json("send-message", "auction", "--id", "a", "--partition", 1)
    market.read_json("send-message", "auction", "--id", "a")
    for partition in (0, 1):
        assert sum(entry.get("action") == "send_message"
                   for entry in market.read_log(partition)) == 1


@pytest.mark.parametrize("lost_partition", [0, 1])
def test_a_firm_has_one_key_although_its_commands_miss_a_partition(market: Market,
                                                                   lost_partition: int) -> None:
    cluster, other_partition = market.cluster, 1 - lost_partition
    key_path = cluster.directory / "keys" / "firm-2.key"
    market.start(2)
    old_key = key_path.read_bytes()
    market.stop_partitions(lost_partition)
    assert json.loads(market.run_incomplete(lost_partition, "add-firm"))["firm"] == FIRM_COUNT
    market.run_incomplete(lost_partition, "rotate-key", "firm-2")
    new_key = key_path.read_bytes()
    assert new_key != old_key
    assert market.submit_order(other_partition, FIRM_COUNT)
    assert market.submit_order(other_partition, 2)
    result = cluster.run_command("add-firm", "--public-key", "3d4017c3e843895a92b70aa74d1b7ebc"
                                                             "9c982ccf2ec4968cc0cd55f12af4660c")
    assert result.returncode == 2 and f"firm-{FIRM_COUNT} is incomplete" in result.stderr

    market.start_partitions(lost_partition)
    market.wait_for_disagreements("keys")
    assert market.read_json("add-firm")["firm"] == FIRM_COUNT
    assert market.read_json("rotate-key", "firm-2")["complete"]
    assert key_path.read_bytes() == new_key
    market.wait_for_disagreements()
    assert market.submit_order(lost_partition, FIRM_COUNT)

    assert market.read_json("add-firm")["firm"] == FIRM_COUNT + 1
    assert market.read_json("add-subscriber")["subscriber"] == 1
    market.read_json("rotate-key", "firm-2")
    assert key_path.read_bytes() != new_key and market.submit_order(1, 2)
    assert cluster.run_command("rotate-key", "firm-2", "--partition", 0).returncode == 2


def test_an_operator_completes_the_rotation_of_its_own_key(market: Market) -> None:
    market.start(2)
    # Partition 1 then takes the key from its log, and not from cluster.toml.
    market.read_json("rotate-key", "operator-0")
    market.stop_partitions(1)
    market.run_incomplete(1, "rotate-key", "operator-0")
    market.read_json("halt", "--partition", 0)
    market.start_partitions(1)
    wait_until(lambda: market.cluster.run_command("rotate-key", "operator-0").returncode == 0,
               "the rotation is complete")
    market.read_json("halt")
    market.wait_for_disagreements()


def test_a_gateway_user_has_one_password(market: Market, tmp_path: Path) -> None:
    cluster, table_path = market.cluster, tmp_path / "users.csv"
    table_path.write_text("name,firm\nBETA,1\n")
    market.start(2)
    cluster.read_output("gateway-user", "OLD", "--firm", 1)
    market.stop_partitions(1)
    assert len(market.run_incomplete(1, "gateway-user", "ACME", "--firm", 1).split()) == 1
    market.run_incomplete(1, "import-gateway-users", table_path)
    market.run_incomplete(1, "gateway-user", "OLD", "--remove")
    market.start_partitions(1)
    market.wait_for_disagreements("gateway_users")
    assert {(user["partition"], user["name"]) for user in map(
        json.loads, cluster.read_output("list-gateway-users").splitlines())} == {
            (1, "OLD"), (0, "ACME"), (0, "BETA")}

    assert cluster.read_output("import-gateway-users", table_path) == ""
    cluster.read_output("gateway-user", "ACME", "--firm", 1)
    cluster.read_output("gateway-user", "OLD", "--remove")
    # The digest covers the encrypted password hashes.
    market.wait_for_disagreements()
    assert [(user["name"], user["session"]) for user in map(
        json.loads, cluster.read_output("list-gateway-users").splitlines())] == [
            ("ACME", 6), ("BETA", 5)]
    assert cluster.run_command("gateway-user", "NEVER", "--remove").returncode == 2


def test_a_spare_has_one_id(market: Market) -> None:
    market.start(2)
    market.stop_partitions(0)
    market.run_incomplete(0, "add-spare")
    market.start_partitions(0)
    assert [market.read_json("add-spare")["spare"] for _ in range(2)] == [0, 1]
    market.cluster.start_nodes("spare-0")
    wait_until(lambda: all(partition["spares"][0]["reachable"]
                           for partition in market.cluster.get_status()["partitions"]),
               "both partitions hear spare-0")


def test_an_interrupted_addition_of_a_spare_does_not_select_an_earlier_one(market: Market) -> None:
    market.start(2)
    assert market.read_json("add-spare")["spare"] == 0
    # What a run leaves that is killed before it has logged anything.
    key_path = market.cluster.directory / "partition-1" / "keys" / "spare.key.new"
    result = market.cluster.run_command("generate-key", directory=key_path)
    assert result.returncode == 0, result
    assert market.read_json("add-spare")["spare"] == 1


def test_audits_cover_every_partition(market: Market, tmp_path: Path) -> None:
    cluster, extract_path = market.cluster, tmp_path / "extract"
    market.start(2)
    for partition in (0, 1, 1):
        assert market.submit_order(partition, firm=4)
    lines = cluster.read_output("tail", "--quorum", "--json", "--firm", 4).splitlines()
    assert sorted(entry["partition"] for entry in map(json.loads, lines)
                  if entry["type"] == "order") == [0, 1, 1]
    assert cluster.run_command("tail", "--quorum", "--from", 2).returncode == 2
    market.read_json("export", "--firm", 4, "--output", extract_path)
    report = market.read_json("verify-export", extract_path)
    assert report["verified"] and [item["order_count"] for item in report["partitions"]] == [1, 2]
    shutil.copy(extract_path, f"{extract_path}.partition-1")
    assert cluster.run_command("verify-export", extract_path).returncode == 1

    market.stop_partitions(0, 1)
    assert market.read_json("verify", "--json")["verified"]
    segment_path = min((cluster.directory / "partition-1/replica-2/data/segments").iterdir())
    segment_path.write_bytes(segment_path.read_bytes().replace(b"order", b"ORDER"))
    result = cluster.run_command("verify", "--json")
    assert result.returncode == 1
    assert [item["verified"] for item in json.loads(result.stdout)["partitions"]] == [True, False]


def test_a_market_continues_from_its_standby_and_recovers(market: Market, tmp_path: Path) -> None:
    def has_copied() -> bool:
        reports = [json.loads(line) for line in standby.read_stdout().split("\n")[:-1]]
        return all(any(report["partition"] == partition and report["durable_index"] >= len(log)
                       for report in reports) for partition, log in enumerate(logs))

    cluster, copy = market.cluster, tmp_path / "copy"
    market.start(2)
    market.read_json("add-firm")
    for partition in (0, 1, 1):
        assert market.submit_order(partition, FIRM_COUNT)
    logs = [market.read_log(partition) for partition in (0, 1)]
    standby = cluster.start_command("standby", "--output", copy, "--report-interval", 0.1)
    wait_until(has_copied, "the standby has both logs")
    assert standby.terminate() == 0
    assert market.read_json("verify", "--archive", copy, "--partial", "--json")["complete"]
    market.stop_partitions(0, 1)

    predecessor, cluster.directory = cluster.directory, tmp_path / "second-site"
    arguments = ["--from-cluster", predecessor, "--from-archive", copy]
    (copy / "partition-1").rename(tmp_path / "hidden")
    assert cluster.run_command("init", *arguments).returncode == 2
    (tmp_path / "hidden").rename(copy / "partition-1")
    cluster.read_output("init", *arguments)
    cluster.read_output("recover", "--confirm")
    market.start_partitions(0, 1)
    cluster.read_output("resume")
    market.wait_for_disagreements()
    for partition, log in enumerate(logs):
        assert market.submit_order(partition, FIRM_COUNT)
        assert market.read_log(partition)[:len(log)] == log

    arguments[-1] = copy / "partition-1"
    cluster.directory = tmp_path / "third-site"
    cluster.read_output("init", *arguments, "--partition", 1, "--hosts", "a,b,c",
                        "--colocate-memnodes")
    assert read_config(cluster.directory, 0) == read_config(predecessor, 0)
    bundle = cluster.directory / "bundles" / "host-a"
    assert read_config(bundle, 1)["generation"] > 1
    assert [path.parent.name for path in bundle.glob("**/replica-0")] == ["partition-1"]


def test_a_cluster_becomes_partition_0_of_a_market(market: Market) -> None:
    cluster = market.cluster
    market.start(1)
    assert market.submit_order(0, firm=0)
    for command in (["add-firm", "--rate", 1000], ["suspend-firm", "--firm", 1],
                    ["revoke-firm", "--firm", 2], ["rotate-key", "firm-3"],
                    ["gateway-user", "ACME", "--firm", 4, "--allow", "127.0.0.1"],
                    ["close-day", "--day", 1], ["halt"], ["close-day", "--day", 2]):
        cluster.read_output(str(command[0]), *command[1:])
    log = market.read_log(0)
    # What an interrupted run leaves.
    (cluster.directory / "partition-1.new" / "keys").mkdir(parents=True)
    assert cluster.run_command("add-partition", "--partition", 2).returncode == 2
    assert [market.read_json("add-partition", "--partition", 1)["added"]
            for _ in range(2)] == [True, False]
    assert read_config(cluster.directory, 1)["hash_partition_count"] == 1
    market.start_partitions(1)

    replica = market.wait_for_disagreements()["partitions"][1]["replicas"][0]
    assert (replica["day"], replica["trading"]) == (3, "halted")
    assert market.read_json("show-firm", "--firm", 1)["status"] == "suspended"
    market.read_json("resume")
    assert market.submit_order(1, FIRM_COUNT) and market.submit_order(1, 3)
    assert market.read_log(0)[:len(log)] == log

    market.read_json("suspend-firm", "--firm", 5, "--partition", 1)
    result = cluster.run_command("add-partition", "--partition", 2)
    assert result.returncode == 1 and "disagree on firms" in result.stderr
    assert not list(cluster.directory.glob("partition-2*"))


def test_add_partition_waits_for_the_nodes_of_a_killed_run(market: Market) -> None:
    market.start(1)
    lock_path = market.cluster.directory / "partition-1.new" / "staging" / "replica-2.lock"
    lock_path.parent.mkdir(parents=True)
    with lock_path.open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        command = market.cluster.start_command("add-partition", "--partition", 1)
        wait_until(lambda: "for replica-2" in command.read_stderr() or command.read_stdout() != "",
                   "the command waits or has ended")
        assert lock_path.exists() and not command.read_stdout()
    assert command.wait_for_exit() == 0, command.read_stderr()


def test_a_directory_without_an_added_partition_is_out_of_date(market: Market,
                                                               tmp_path: Path) -> None:
    cluster = market.cluster
    market.start(2)
    market.read_json("add-partition", "--partition", 2)
    market.start_partitions(2)
    cluster.read_output("gateway-user", "ACME", "--firm", 1)

    def check_error(exit_code: int, *command: object) -> None:
        result = cluster.run_command(str(command[0]), *command[1:])
        assert result.returncode == exit_code and "lacks partition 2" in result.stderr, result
        assert '"complete":true' not in result.stdout
        assert list_failed_partitions(result) == ([2] if exit_code == 1 else [])

    config_path = cluster.directory / "partition-2" / "cluster.toml"
    config_path.rename(tmp_path / "cluster.toml")
    check_error(2, "move-keys", "ACME", "--to", 0)
    check_error(2, "add-partition", "--partition", 2)
    check_error(2, "add-firm")
    check_error(2, "rotate-key", "operator-0")
    check_error(2, "close-day")
    check_error(2, "resume")
    check_error(1, "suspend-firm", "--firm", 3)
    check_error(1, "revoke-firm", "--firm", 4)
    check_error(1, "halt")
    check_error(1, "wait-healthy")
    check_error(1, "gateway-user", "ACME", "--allow", "127.0.0.1")
    check_error(2, "verify", "--json")
    result = cluster.run_command("tail", "--quorum")
    assert result.returncode == 1 and "lacks partition 2" in result.stderr, result
    for partition in (0, 1):
        firm = market.read_json("show-firm", "--firm", 3, "--partition", partition)
        assert firm["status"] == "suspended"

    wait_until(lambda: len(cluster.get_status()["partitions"]) == 3, "status has the partition")
    result = cluster.run_command("status", "--check")
    assert result.returncode == 1 and "lacks partition 2" in result.stdout

    (tmp_path / "cluster.toml").rename(config_path)
    assert market.read_json("revoke-firm", "--firm", 4)["complete"]
    assert market.read_json("halt")["complete"]
    assert market.read_json("suspend-firm", "--firm", 3)["complete"]
    cluster.read_output("gateway-user", "ACME", "--allow", "127.0.0.1")
    market.wait_for_disagreements()


def test_readers_report_a_partition_that_their_directory_lacks(market: Market,
                                                               tmp_path: Path) -> None:
    cluster = market.cluster
    market.start(1)
    market.read_json("add-partition", "--partition", 1)
    (cluster.directory / "partition-1").rename(tmp_path / "partition-1")

    def reports_error(*command: str) -> bool:
        result = cluster.run_command(*command)
        return result.returncode == 2 and "lacks partition 1" in result.stderr

    assert reports_error("tail", "--quorum")
    # This range has no entry, so only the query, which has a timeout, finds the partition.
    wait_until(lambda: reports_error("tail", "--quorum", "--until", "2001-01-01T00:00:00Z"),
               "tail reports partition 1")
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as receiver:
        receiver.bind(("127.0.0.1", 0))
        for command in (("tail", "--quorum", "--follow"),
                        ("market-data", "--stream", "itch", "--request-port", "0", "--to",
                         f"127.0.0.1:{receiver.getsockname()[1]}")):
            process = cluster.start_command(*command)
            wait_until(lambda: "does not cover partition 1" in process.read_stderr(),
                       f"{command[0]} reports partition 1")
            process.kill()
    market.stop_partitions(0)
    assert reports_error("verify")
    assert reports_error("tail", "--archive", str(cluster.directory / "replica-0"))
    cluster.read_output("verify", "--partition", 0)
    (tmp_path / "partition-1").rename(cluster.directory / "partition-1")
    cluster.read_output("verify")


def test_a_directory_of_a_cluster_that_became_a_market_is_out_of_date(market: Market,
                                                                      tmp_path: Path) -> None:
    cluster = market.cluster
    market.start(1)
    assert market.submit_order(0, firm=1)
    gateway = cluster.start_command("gateway", "--port", 0)
    wait_until(lambda: "ready" in gateway.read_stdout(), "the gateway listens")
    market.read_json("add-partition", "--partition", 1)
    wait_until(lambda: "the market has partition 1" in gateway.read_stderr(), "it reports that")
    (cluster.directory / "partition-1").rename(tmp_path / "partition-1")

    for command in (["halt"], ["export", "--firm", "1", "--output", str(tmp_path / "extract")]):
        result = cluster.run_command(*command)
        assert list_failed_partitions(result) == [1] and not json.loads(result.stdout)["complete"]
    for command in (["resume"], ["close-day"], ["add-partition", "--partition", "1"]):
        result = cluster.run_command(*command)
        assert result.returncode == 2 and "lacks partition 1" in result.stderr, result
    wait_until(lambda: "partitions" in cluster.get_status(), "status shows a market")
    assert market.read_json("status", "--json", "--partition", 0)["replicas"]

    assert market.read_json("add-partition", "--partition", 1, "--replace-lost")["added"]
    market.start_partitions(1)
    assert market.read_json("resume")["complete"]
    result = cluster.run_command("add-partition", "--partition", 2, "--replace-lost")
    assert result.returncode == 2 and "no partition 2" in result.stderr, result


@pytest.mark.parametrize("is_logged", [False, True])
def test_a_repeat_completes_an_addition_that_was_interrupted_at_its_entry(
        market: Market, tmp_path: Path, is_logged: bool) -> None:
    cluster = market.cluster
    cluster.initialize()
    shutil.copytree(cluster.directory, tmp_path / "before")
    market.start_partitions(0)
    market.read_json("add-partition", "--partition", 1)
    config = read_config(cluster.directory, 1)
    staging_directory = (cluster.directory / "partition-1").rename(tmp_path / "partition-1.new")
    (staging_directory / "command-number").write_bytes(
        market.read_log(0)[-1]["sequence"].to_bytes(8, "little"))
    if not is_logged:
        market.stop_partitions(0)
        shutil.rmtree(cluster.directory)
        (tmp_path / "before").rename(cluster.directory)
        market.start_partitions(0)
    staging_directory.rename(cluster.directory / staging_directory.name)

    assert market.read_json("add-partition", "--partition", 1)["added"]
    assert read_config(cluster.directory, 1) == config
    assert [entry["action"] for entry in market.read_log(0)] == ["add_partition"]
