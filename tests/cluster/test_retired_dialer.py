"""A link that outlives the key with which it was dialed."""

import pytest

from harness.administration import copy_credentials
from harness.cluster import Cluster
from harness.engines import start_engine, start_engines
from harness.python_package import load_package
from harness.waiting import wait_until


@pytest.mark.parametrize("transport", ["network"])
def test_reader_follows_the_engines_after_its_first_firm_is_revoked(
        cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    def wait_for_answer(text: str) -> None:
        assert cluster.run_command("submit", "--firm", 2, stdin=text).returncode == 0
        wait_until(lambda: text.encode() in [message.payload for message in reader.wait(0.05)],
                   f"the reader has the answer '{text}'")

    cluster.start()
    engines = start_engines(cluster, program="scripted_engine")
    cluster.wait_until_healthy()
    slotlog = load_package(cluster, monkeypatch)
    with slotlog.OutputReader(copy_credentials(cluster)) as reader:
        first_stream = reader.open_stream(1)
        reader.open_stream(0)
        wait_for_answer("before")
        cluster.read_output("revoke-firm", "--firm", 1)
        wait_until(lambda: not reader.wait(0.05)
                   and reader.get_stream_state(first_stream).status.name == "REJECTED",
                   "the revoked firm's stream has ended")
        for engine_id in (0, 1):
            cluster.read_output("rotate-key", f"engine-{engine_id}")
            engines[engine_id].wait_for_exit()
            start_engine(cluster, engine_id, program="scripted_engine")
        wait_for_answer("after")
