"""One run of an operator's command takes effect at most once, and its result matches the log."""

import json
import signal
import subprocess

import pytest

from harness.cluster import Cluster
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["shm"])


def list_actions(cluster: Cluster) -> list[str]:
    """Commits a message first, so that the log is complete."""
    cluster.wait_for_entry(json.loads(cluster.read_output("send-message", "end"))["index"])
    return [entry["action"] for entry in cluster.read_log(0) if "action" in entry][:-1]


def test_paused_resume_does_not_undo_a_later_halt(cluster: Cluster) -> None:
    cluster.start()
    cluster.read_output("halt")
    round_count = 8
    command = ["timeout", str(2 * TIMEOUT_SECONDS), cluster.program, "tail", str(cluster.directory),
               "--replica", "0", "--follow"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as tail:
        assert tail.stdout
        try:
            for _ in range(round_count):
                resume = cluster.start_command("resume")
                index = int(next(line for line in tail.stdout if "resume" in line).split()[0])
                resume.send_signal(signal.SIGSTOP)
                cluster.read_output("halt")
                resume.resume()
                assert resume.wait_for_exit() == 0, resume.read_stderr()
                assert json.loads(resume.read_stdout())["index"] == index
        finally:
            tail.terminate()
    assert list_actions(cluster)[2:] == ["resume", "begin_halt", "halt"] * round_count


@pytest.mark.parametrize("command", ["halt", "resume"])
def test_repeated_command_succeeds_only_on_its_own_commit(cluster: Cluster, command: str) -> None:
    """Two replicas that cannot commit report the requested state, which may be stale."""
    cluster.start()
    output = cluster.read_output(command)
    paused_nodes = [cluster.nodes[node] for node in ("memnode-1", "memnode-2", "replica-2")]
    for node in paused_nodes:
        node.pause()
    # A pair view that formed before the pause would need no memory node.
    cluster.kill_nodes("replica-1")
    cluster.start_nodes("replica-1")
    cluster.get_replica_status(1, accepts_minimal=True)
    result = cluster.run_command(command, "--timeout", 3)
    for node in paused_nodes:
        node.resume()
    assert result.returncode == 1 and not result.stdout
    assert cluster.read_output(command) == output
    assert list_actions(cluster).count(command) >= 2


def test_equal_concurrent_messages_get_an_entry_each(cluster: Cluster) -> None:
    cluster.start()
    outputs = []
    for _ in range(6):
        for process in [cluster.start_command("send-message", "auction") for _ in range(4)]:
            assert process.wait_for_exit() == 0, process.read_stderr()
            outputs.append(json.loads(process.read_stdout())["index"])
    assert sorted(outputs) == list(range(1, 25))
    assert list_actions(cluster) == ["send_message"] * 24
    assert {entry["rate_limit"] for entry in cluster.read_log(0)} == {0}


def test_concurrent_revocations_report_their_own_entries(cluster: Cluster) -> None:
    cluster.start()
    processes = [cluster.start_command("revoke-firm", "--firm", firm) for firm in range(6)]
    for firm, process in enumerate(processes):
        assert process.wait_for_exit() == 0, process.read_stderr()
        entry = cluster.wait_for_entry(json.loads(process.read_stdout())["index"])
        assert (entry["action"], entry["subject"]) == ("revoke_firm", firm)
    cluster.read_output("revoke-firm", "--firm", 0)
    assert list_actions(cluster) == ["revoke_firm"] * 6


def test_repeated_add_firm_applies_its_own_rate(cluster: Cluster) -> None:
    cluster.start()
    config_text = (cluster.directory / "cluster.toml").read_text()
    added = json.loads(cluster.read_output("add-firm"))
    key_path = cluster.directory / "keys" / f"firm-{added['firm']}.key"

    def repeat_interrupted_command(*arguments: object) -> int:
        """Restores the files of a run that was killed after its commit."""
        (cluster.directory / "cluster.toml").write_text(config_text)
        key_path.rename(f"{key_path}.new")
        cluster.read_output("send-message", "unrelated")
        return int(json.loads(cluster.read_output("add-firm", *arguments))["index"])

    for rate in (0, 100):
        entry = cluster.wait_for_entry(repeat_interrupted_command("--rate", rate))
        assert (entry["action"], entry["subject"], entry["rate_limit"]) == (
            "set_rate_limit", added["firm"], rate)
    assert list_actions(cluster).count("add_firm") == 1


def test_status_distinguishes_an_incomplete_halt(cluster: Cluster) -> None:
    cluster.start()
    # Each status query of the drain now waits for its timeout.
    cluster.nodes["memnode-0"].pause()
    halt = cluster.start_command("halt")
    cluster.wait_for_entry(1)
    halt.kill()
    cluster.nodes["memnode-0"].resume()
    is_halted = "halt" in list_actions(cluster)
    expected_text = "Trading is halted." if is_halted else "A halt has begun"
    wait_until(lambda: expected_text in cluster.read_output("status"), "status has the state")
