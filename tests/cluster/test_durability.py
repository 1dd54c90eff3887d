"""What the durable mode delivers, and what a command confirms, survives a power loss."""

import json
from pathlib import Path
from types import ModuleType
from typing import Any

import pytest

from harness.audit import assert_failure, parse_entries
from harness.cluster import REPLICAS, Cluster
from harness.disks import Disks
from harness.engines import start_engines
from harness.gateway import Gateway
from harness.ouch import format_enter_order, get_token
from harness.python_package import load_package
from harness.standby import read_report, start_standby
from harness.waiting import wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])
# Small payloads keep the log in its first segment.
PAYLOAD_SIZE = 16
PASSWORD_HASH = ("$argon2id$v=19$m=4096,t=1,p=1$tL+SdJLxrSHMp6WikDVWwA"
                 "$ckcwukqLw/AuOQWWuMMKkVzJuDVOubSuQ1walVtrBhQ")


@pytest.fixture
def disks(cluster: Cluster) -> Disks:
    return Disks(cluster)


@pytest.fixture
def package(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> ModuleType:
    return load_package(cluster, monkeypatch)


def read_until(reader: Any, results: list[Any], count: int) -> None:
    def has_read() -> bool:
        results.extend(reader.wait(0.01))
        return len(results) >= count

    wait_until(has_read, f"the reader has delivered {count} results")


def list_orders(cluster: Cluster) -> list[tuple[int, bytes]]:
    return [(entry["index"], bytes.fromhex(entry["payload_hex"])) for entry in cluster.read_log(0)
            if entry["type"] == "order"]


def test_power_loss_voids_no_entry_of_a_durable_subscriber(
        cluster: Cluster, disks: Disks, package: ModuleType) -> None:
    with package.Subscriber(cluster.directory, is_durable=True) as subscriber:
        entries: list[Any] = []
        # Two disks suffice, and each of them keeps the entries.
        disks.stall_syncs("replica-0")
        cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
        read_until(subscriber, entries, 12)
        disks.resume_syncs("replica-0")
        disks.stall_syncs("replica-0", "replica-1")
        cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)

        def knows_last_commit() -> bool:
            entries.extend(subscriber.wait(0.01))
            return bool((subscriber.get_state().committed_index or 0) >= 24)

        wait_until(knows_last_commit, "two replicas have reported the unsynced entries")
        assert len(entries + subscriber.wait(0.2)) == 12
    acknowledged_orders = list_orders(cluster)
    disks.cut_power_and_recover(lost_disk="replica-2")
    delivered_orders = [(entry.log_index, entry.payload) for entry in entries if entry.payload]
    assert list_orders(cluster) == delivered_orders == acknowledged_orders[:10]
    assert len(acknowledged_orders) == 20


def test_power_loss_voids_no_durable_output(
        cluster: Cluster, disks: Disks, package: ModuleType) -> None:
    engines = start_engines(cluster, "scripted_engine")
    with (package.OutputReader(cluster.directory, is_durable=True) as durable_reader,
          package.OutputReader(cluster.directory) as default_reader):
        durable_stream = durable_reader.open_stream(0)
        default_stream = default_reader.open_stream(0)
        durable_messages: list[Any] = []
        default_messages: list[Any] = []
        cluster.commit_orders(1, payload_size=PAYLOAD_SIZE)
        read_until(durable_reader, durable_messages, 1)
        disks.stall_syncs("replica-0", "replica-1")
        cluster.commit_orders(4, payload_size=PAYLOAD_SIZE)
        read_until(default_reader, default_messages, 5)
        disks.resume_syncs("replica-0")
        read_until(durable_reader, durable_messages, 5)
        disks.resume_syncs("replica-1")

        disks.stall_syncs(*REPLICAS)
        cluster.commit_orders(5, payload_size=PAYLOAD_SIZE)
        cluster.run_command("close-day", "--timeout", 1)
        read_until(default_reader, default_messages, 10)
        wait_until(lambda: not default_reader.wait(0.01)
                   and default_reader.get_day(default_stream).number == 2,
                   "the default reader reports the unsynced close")

        def has_stalled() -> bool:
            durable_messages.extend(durable_reader.wait(0.01))
            return "two disks have the log only through index" in durable_reader.explain_stall()

        wait_until(has_stalled, "the durable reader reports the stalled disks")
        assert durable_reader.get_day(durable_stream).number == 1
    assert durable_messages == default_messages[:5]

    for engine in engines:
        engine.kill()
    disks.cut_power_and_recover()
    start_engines(cluster, "scripted_engine")
    with package.OutputReader(cluster.directory) as reader:
        stream = reader.open_stream(0)
        messages: list[Any] = []
        read_until(reader, messages, 5)
        assert messages == durable_messages
        assert reader.get_stream_state(stream).last_sequence == 5


@on_shared_memory
def test_durable_gateway_answers_an_order_once_two_disks_have_it(
        cluster: Cluster, disks: Disks) -> None:
    start_engines(cluster)
    connection = Gateway(cluster, "--durable").log_in(0)
    connection.send_orders(format_enter_order(1))
    assert get_token(connection.read_messages(1)[0]) == 1
    disks.stall_syncs("replica-0", "replica-1")
    connection.send_orders(format_enter_order(2))
    while "two disks have the log only through index" not in connection.read_notice():
        pass
    disks.resume_syncs("replica-0", "replica-1")
    assert get_token(connection.read_messages(1)[0]) == 2
    connection.close()


@on_shared_memory
def test_tail_extracts_and_the_standby_wait_for_two_disks(
        cluster: Cluster, disks: Disks, tmp_path: Path) -> None:
    cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
    standby = start_standby(cluster, tmp_path / "copy")
    disks.stall_syncs("replica-0", "replica-1")
    cluster.commit_orders(10, payload_size=PAYLOAD_SIZE)
    export_arguments = ["--firm", 0, "--output", tmp_path / "extract"]
    assert_failure(cluster.run_command("export", *export_arguments, "--timeout", 2), 1,
                   "has not synced the range")
    result = cluster.run_command("tail", "--durable", "--json", "--timeout", 2)
    assert_failure(result, 1, "has not synced it")
    assert len(parse_entries(result.stdout)) == 12
    wait_until(lambda: read_report(standby).get("lag_entries") == 12, "the standby waits")
    assert read_report(standby)["durable_index"] == 12

    disks.resume_syncs("replica-0", "replica-1")
    assert json.loads(cluster.read_output("export", *export_arguments))["order_count"] == 20
    wait_until(lambda: read_report(standby)["durable_index"] == 24, "the standby has continued")
    assert len(parse_entries(cluster.read_output("tail", "--durable", "--json"))) == 24


@on_shared_memory
def test_confirmed_revocation_survives_a_power_loss(cluster: Cluster, disks: Disks) -> None:
    disks.stall_syncs("replica-0")
    cluster.read_output("revoke-firm", "--firm", 1)
    disks.resume_syncs("replica-0")
    disks.stall_syncs("replica-0", "replica-1")
    # The second run finds the revocation in the log.
    for _ in range(2):
        result = cluster.run_command("revoke-firm", "--firm", 2, "--timeout", 2)
        assert_failure(result, 1, "is unknown: two disks do not have")
        assert not result.stdout
    assert_failure(cluster.run_command("show-firm", "--firm", 2, "--timeout", 1), 1, "two disks")
    assert [entry["subject"] for entry in cluster.read_log(0)] == [1, 2]

    disks.cut_power_and_recover(lost_disk="replica-2")
    assert [json.loads(cluster.read_output("show-firm", "--firm", firm))["status"]
            for firm in (1, 2)] == ["revoked", "active"]


@on_shared_memory
def test_commands_take_effect_while_the_disks_stall(cluster: Cluster, disks: Disks) -> None:
    disks.stall_syncs(*REPLICAS)
    key_path = cluster.directory / "keys" / "firm-2.key"
    old_key = key_path.read_bytes()
    commands: list[list[Any]] = [["suspend-firm", "--firm", 1], ["halt"], ["rotate-key", "firm-2"],
                                 ["send-message", "auction", "--id", "a"]]
    for command in commands:
        assert_failure(cluster.run_command(*command, "--timeout", 3), 1, "is unknown: two disks")
    actions = ["suspend_firm", "begin_halt", "halt", "rotate_firm_key", "send_message"]
    assert [entry["action"] for entry in cluster.read_log(0)] == actions
    assert key_path.read_bytes() == old_key

    disks.resume_syncs("replica-0", "replica-2")
    assert json.loads(cluster.read_output(*commands[-1])) == {"index": len(actions)}
    disks.resume_syncs("replica-1")


@on_shared_memory
def test_refusal_does_not_confirm_an_unsynced_command(cluster: Cluster, disks: Disks) -> None:
    cluster.read_output("gateway-user", "ACME", "--firm", 0)
    disks.stall_syncs(*REPLICAS)
    removal = ("gateway-user", "ACME", "--remove")
    restriction = ("gateway-user", "ACME", "--allow", "127.0.0.1")
    for command in (removal, removal, restriction):
        assert_failure(cluster.run_command(*command, "--timeout", 3), 1, "is unknown: two disks")
    disks.resume_syncs(*REPLICAS)
    assert_failure(cluster.run_command(*restriction), 2, "there is no user ACME")


@on_shared_memory
def test_user_file_stays_until_two_disks_have_its_user(cluster: Cluster, disks: Disks) -> None:
    path = cluster.directory / "gateway-users" / "ACME.toml"
    path.parent.mkdir()
    path.write_text(f'firm = 0\nsession = 7\npassword_hash = "{PASSWORD_HASH}"\n')
    disks.stall_syncs(*REPLICAS)
    for _ in range(2):
        result = cluster.run_command("import-gateway-users", cluster.directory, "--timeout", 3)
        assert_failure(result, 1, "is unknown: two disks")
    assert path.exists()
    disks.resume_syncs(*REPLICAS)
