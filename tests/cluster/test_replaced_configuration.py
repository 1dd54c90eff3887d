"""A running client trusts only the keys and the cluster generation of its current cluster.toml."""

import shutil
import tomllib
from pathlib import Path

import pytest

from harness.cluster import NODES, Cluster
from harness.engines import start_engine, start_engines
from harness.ouch import format_enter_order
from harness.python_package import load_package, wait_for_status
from harness.waiting import wait_until


@pytest.mark.parametrize("transport", ["network"])
@pytest.mark.parametrize("is_old_site_running", [False, True])
def test_clients_leave_a_superseded_site(cluster: Cluster, monkeypatch: pytest.MonkeyPatch,
                                         tmp_path: Path, is_old_site_running: bool) -> None:
    slotlog = load_package(cluster, monkeypatch)
    cluster.start(client_grace_period_us=60_000_000)
    start_engines(cluster)
    cluster.commit_orders(1)
    wait_until(lambda: cluster.get_replica_status(0)["durable_index"] >= 3, "the log is on disk")
    shutil.copytree(cluster.get_data_directory("replica-0") / "segments", tmp_path / "archive")
    result = cluster.run_command("init", "--from-cluster", cluster.directory, "--from-archive",
                                 tmp_path / "archive", "--ignore-running-site",
                                 directory=tmp_path / "successor")
    assert result.returncode == 0, result.stderr
    directory = tmp_path / "firm"
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    shutil.copy(cluster.directory / "cluster.toml", directory)

    with (slotlog.Client(directory) as client, slotlog.Subscriber(directory) as subscriber,
          slotlog.OutputReader(directory) as reader):
        def wait_for_stream(status: object) -> None:
            def has_status() -> object:
                reader.wait(0)
                return reader.get_stream_state(stream).status == status

            wait_until(has_status, f"the stream has status {status}")

        session, stream = client.open_session(0), reader.open_stream(0)
        wait_for_stream(slotlog.StreamStatus.OPEN)
        wait_until(subscriber.wait, "the subscriber has an entry")
        wait_for_status(client, session, slotlog.SessionStatus.OPEN)
        if not is_old_site_running:
            cluster.kill_nodes(*NODES)
        shutil.copy(tmp_path / "successor" / "cluster.toml", directory)

        wait_for_status(client, session, slotlog.SessionStatus.REJECTED)
        generation = tomllib.loads((directory / "cluster.toml").read_text())["generation"]
        assert f"cluster generation {generation}, expected 1" in client.explain_refusal(session)
        assert client.find_recovery(1).cluster_generation == generation
        wait_for_status(client, client.open_session(1), slotlog.SessionStatus.REJECTED)
        wait_for_stream(slotlog.StreamStatus.REJECTED)
        with pytest.raises(slotlog.SubscriptionError, match=f"cluster generation {generation}"):
            wait_until(lambda: subscriber.wait() is None, "the subscriber fails")


@pytest.mark.parametrize("transport", ["network"])
def test_output_of_a_replaced_engine_does_not_vote(cluster: Cluster, tmp_path: Path,
                                                   monkeypatch: pytest.MonkeyPatch) -> None:
    slotlog = load_package(cluster, monkeypatch)
    cluster.start(client_grace_period_us=60_000_000)
    for replica_id in (0, 1):
        start_engine(cluster, replica_id)
    submitter = cluster.start_submitter(firm=0)
    submitter.send_payloads([format_enter_order(1)])
    assert submitter.finish() == 0
    directory = tmp_path / "firm"
    shutil.copytree(cluster.directory / "keys", directory / "keys")
    config_path = Path(shutil.copy(cluster.directory / "cluster.toml", directory))
    new_key = cluster.run_command("generate-key", directory=tmp_path / "new.key").stdout.strip()

    with slotlog.OutputReader(directory) as reader:
        stream = reader.open_stream(0)
        reader.set_stream_paused(stream, True)
        wait_until(lambda: reader.wait() or reader.get_stream_state(stream).last_sequence,
                   "both engines have sent the message")
        config_path.write_text(
            config_path.read_text().replace(cluster.read_config()["engine_keys"][0], new_key))
        wait_until(lambda: reader.wait() or "engine-0 is unreachable" in reader.explain_stall(),
                   "the reader has left the replaced engine")
        reader.set_stream_paused(stream, False)
        assert not reader.wait()
        start_engine(cluster, 2)
        wait_until(reader.wait, "two current engines have sent the message")
