"""The merged stream of an engine, when a reader's key becomes void."""

import json

import pytest

from harness.cluster import REPLICA_IDS, Cluster
from harness.engines import wait_for_states
from harness.python_package import load_package
from harness.waiting import wait_until


@pytest.mark.parametrize("transport", ["shm"])
def test_revoked_key_gets_no_output_of_later_entries(cluster: Cluster,
                                                     monkeypatch: pytest.MonkeyPatch) -> None:
    def poll_reader() -> str:
        indexes.extend(message.log_index for message in reader.wait(0.01))
        return str(reader.get_stream_state(0).status.name)

    cluster.start()
    # Each answers an operator's message to firm 0.
    engines = [cluster.start_process(f"engine-{replica_id}", [
        cluster.bin_directory / "scripted_engine", cluster.directory, "--replica", replica_id])
        for replica_id in REPLICA_IDS]
    wait_for_states(cluster, *["running"] * 3)
    indexes: list[int] = []
    with load_package(cluster, monkeypatch).OutputReader(cluster.directory) as reader:
        reader.open_stream(0)
        index = json.loads(cluster.read_output("send-message", "before"))["index"]
        wait_until(lambda: poll_reader() == "OPEN" and indexes, "the first message has arrived")
        # The engines then apply the revocation and the message in one step.
        for engine in engines:
            engine.pause()
        cluster.read_output("revoke-firm", "--firm", 0)
        cluster.read_output("send-message", "after")
        for engine in engines:
            engine.resume()
        wait_until(lambda: poll_reader() == "REJECTED", "the stream has ended")
    assert indexes == [index]
