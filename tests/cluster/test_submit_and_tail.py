"""The input and output handling of `submit` and `tail`, and the sessions behind them."""

import json
import subprocess
import time

import pytest

from harness.cluster import REPLICAS, Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until

on_shared_memory = pytest.mark.parametrize("transport", ["shm"])


def submit_text(cluster: Cluster, text: str, *arguments: object) -> tuple[int, list[str]]:
    """Returns the exit status, and each order's reason or else its status."""
    result = cluster.run_command("submit", "--firm", 0, *arguments, stdin=text)
    outcomes = map(json.loads, result.stdout.splitlines())
    return result.returncode, [outcome.get("reason", outcome["status"]) for outcome in outcomes]


def read_payloads(cluster: Cluster, order_count: int) -> list[bytes]:
    def read_orders() -> list[bytes]:
        return [bytes.fromhex(entry["payload_hex"]) for entry in cluster.read_log(0)
                if entry["type"] == "order"]

    wait_until(lambda: len(read_orders()) >= order_count, f"replica 0 has {order_count} orders")
    return read_orders()


@on_shared_memory
def test_invalid_lines_are_refused_in_input_order(cluster: Cluster) -> None:
    cluster.start()
    lines = ["first\r\n", "\r\n", "x" * 4096 + "\r\n", "x" * 4097 + "\n", "y" * 3_000_000 + "\n",
             " last "]
    exit_status, outcomes = submit_text(cluster, "".join(lines))
    assert exit_status == 1
    assert [outcome.split()[0] for outcome in outcomes] == [
        "committed", "empty", "committed", "oversized", "oversized", "committed"]

    exit_status, outcomes = submit_text(cluster, "\ufeff00fF\r\nabc\nzz\n  0a \n", "--hex")
    assert exit_status == 1
    assert [outcome.split()[0] for outcome in outcomes] == [
        "committed", "invalid", "invalid", "committed"]
    assert read_payloads(cluster, 5) == [b"first", b"x" * 4096, b" last ", b"\x00\xff", b"\n"]
    assert "firm-0/0 order \\x00\\xff\n" in cluster.read_output("tail", "--replica", 0)


@on_shared_memory
def test_byte_order_mark_is_no_part_of_an_order_or_a_key(cluster: Cluster) -> None:
    cluster.start()
    key_path = cluster.directory / "keys" / "firm-0.key"
    key_text = key_path.read_text()
    key_path.write_text(key_text, encoding="utf-8-sig", newline="\r\n")
    assert submit_text(cluster, "\ufefffirst\r\n\ufeffsecond\r\n")[0] == 0

    command = [cluster.program, "submit", str(cluster.directory), "--firm", "0"]
    result = subprocess.run(command, input="third\r\n".encode("utf-16"), capture_output=True,
                            timeout=TIMEOUT_SECONDS)
    assert result.returncode == 2 and b"UTF-16" in result.stderr
    key_path.write_text(key_text, encoding="utf-16")
    assert "UTF-16" in cluster.run_command("submit", "--firm", 0, stdin="fourth\n").stderr
    assert read_payloads(cluster, 2) == [b"first", "\ufeffsecond".encode()]


@on_shared_memory
def test_refilled_pipe_renews_no_expired_timeout(cluster: Cluster) -> None:
    cluster.initialize()
    submitter = cluster.start_submitter(0, timeout_seconds=2)
    # With a timeout for each line, the lines would outlast the test's own timeout.
    deadline = time.monotonic() + TIMEOUT_SECONDS
    for count in range(1, int(TIMEOUT_SECONDS) + 1):
        submitter.send_orders(1)
        wait_until(lambda: submitter.count_outcomes("refused") == count, "the line is refused")
        assert time.monotonic() < deadline
    assert submitter.finish() == 1


@on_shared_memory
def test_commands_time_out_without_a_cluster(cluster: Cluster) -> None:
    cluster.initialize()
    assert submit_text(cluster, "") == (0, [])
    exit_status, outcomes = submit_text(cluster, "order\n" * 1000, "--timeout", 0.2)
    assert exit_status == 1
    assert len(outcomes) == 1000 and all("unavailable" in outcome for outcome in outcomes)
    result = cluster.run_command("tail", "--replica", 1, "--timeout", 0.2)
    assert result.returncode == 1 and "replica-1" in result.stderr
    assert cluster.run_command("tail", "--replica", 3).returncode == 2


@on_shared_memory
def test_commands_end_when_stdout_closes(cluster: Cluster) -> None:
    cluster.start()
    for arguments, expected_status in [(["submit", "--firm", "0"], 1),
                                       (["tail", "--replica", "0", "--follow"], 0)]:
        with subprocess.Popen([cluster.program, *arguments, cluster.directory],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdin and process.stdout
            process.stdout.close()
            cluster.commit_orders(1, firm=1)
            if arguments[0] == "submit":
                process.stdin.write(b"order\n")
                process.stdin.flush()
            assert process.wait(TIMEOUT_SECONDS) == expected_status


def test_tail_starts_at_any_index_and_follows_across_a_restart(cluster: Cluster) -> None:
    cluster.start()
    cluster.commit_orders(300)
    read_payloads(cluster, 300)
    output = cluster.read_output("tail", "--replica", 0, "--from", 150, "--json")
    assert json.loads(output.splitlines()[0]) == cluster.read_log(0)[149]
    assert cluster.read_output("tail", "--replica", 0, "--from", 10_000) == ""

    tail = cluster.start_command("tail", "--replica", 0, "--from", 400, "--follow", "--json")
    cluster.commit_orders(300)
    cluster.kill_nodes(REPLICAS[0])
    cluster.commit_orders(300)
    cluster.start_nodes(REPLICAS[0])
    wait_until(lambda: '"index": 904,' in tail.read_stdout(), "tail prints the last order")
    indexes = [json.loads(line)["index"] for line in tail.read_stdout().splitlines()[:505]]
    assert indexes == list(range(400, 905))


def test_more_processes_than_session_numbers_share_one_firm(cluster: Cluster) -> None:
    cluster.start(client_grace_period_us=30_000_000)
    submitters = [cluster.start_submitter(0) for _ in range(12)]
    for submitter in submitters:
        submitter.send_orders(20, payload_size=64)
        submitter.process.stdin.close()
    assert [submitter.finish() for submitter in submitters] == [0] * 12
    cluster.check_promises()


def test_restarted_client_learns_what_committed(cluster: Cluster) -> None:
    cluster.start()
    submitter = cluster.start_submitter(0)
    submitter.start_stream()
    submitter.wait_for_commits()
    submitter.abort()

    example = cluster.start_process(
        "example", [cluster.bin_directory / "submit_orders", cluster.directory, "resumed"])
    assert example.wait_for_exit() == 0
    wait_until(lambda: b"resumed" in read_payloads(cluster, 1), "replica 0 has the new order")
    payloads = read_payloads(cluster, 1)
    assert payloads[-1] == b"resumed"
    assert f"resumed after generation 1, order {len(payloads) - 1}\n" in example.read_stdout()


@on_shared_memory
def test_successive_sessions_have_no_order_dropped(cluster: Cluster) -> None:
    # With these timeouts a slow host causes no resend and no view change.
    cluster.start(client_resend_timeout_us=1_000_000, minimum_failure_timeout_us=1_000_000)
    for _ in range(10):
        assert submit_text(cluster, "order\n" * 4000)[0] == 0
    for replica in cluster.get_status()["replicas"]:
        assert replica["refused_messages"].get("firm-0", {}).get("rate_limited", 0) == 0
