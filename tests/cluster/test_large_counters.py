"""At the full rate, log indexes and a public stream's sequences pass 2^32 after 48 minutes."""

import shutil
from dataclasses import replace

import pytest

from harness.checker import find_stream_violations
from harness.cluster import NODES, Cluster
from harness.delivery import DeliveryRecorder
from harness.engines import start_engine, start_engines
from harness.gateway import Gateway
from harness.load import Load
from harness.ouch import format_enter_order, get_token
from harness.waiting import wait_until
from test_market_data import HEADER, Consumer, get_payloads, read_messages, start_publisher

LIMIT = 1 << 32
SKIPPED_BATCHES = LIMIT - 20
SKIPPED_ENTRIES = LIMIT - 10


@pytest.mark.parametrize("transport, pair_path", [("shm", "unsigned"), ("network", "signed")])
def test_indexes_and_batch_numbers_pass_32_bits(cluster: Cluster, pair_path: str) -> None:
    cluster.initialize(pair_path=pair_path)
    program = cluster.start_process("skip", [
        cluster.bin_directory / "skip_log", cluster.directory, "--entries", SKIPPED_ENTRIES,
        "--batches", SKIPPED_BATCHES])
    assert program.wait_for_exit() == 0, program.read_stderr()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()

    # Replica 0 catches up across the limit, and all three then restart beyond it.
    cluster.cut_power("replica-0")
    shutil.rmtree(cluster.get_data_directory("replica-0"))
    load = Load(cluster)
    wait_until(lambda: cluster.get_replica_status(1)["committed_batch_count"] > LIMIT,
               f"the batch number exceeds {LIMIT}")
    cluster.start_nodes("replica-0")
    cluster.wait_for_full_view()
    recorder = DeliveryRecorder(cluster)
    cluster.kill_nodes(*NODES)
    cluster.start_nodes(*NODES)
    load.wait_for_commits()
    load.finish()

    # The checker expects a log that begins at index 1.
    sessions = [replace(session, submissions=[
        replace(submission, index=submission.index and submission.index - SKIPPED_ENTRIES)
        for submission in session.submissions]) for session in cluster.get_sessions()]
    streams = {name: [entry | {"index": entry["index"] - SKIPPED_ENTRIES} for entry in stream]
               for name, stream in recorder.read_streams().items()}
    assert not find_stream_violations(sessions, streams)
    cluster.read_output("verify")


def test_output_sequences_pass_32_bits(cluster: Cluster) -> None:
    first_sequence = LIMIT - 10
    tokens = range(1, 21)
    cluster.initialize()
    program = cluster.start_process("skip", [
        cluster.bin_directory / "skip_log", cluster.directory, "--entries", SKIPPED_ENTRIES,
        "--batches", SKIPPED_BATCHES, "--engines", "--messages", first_sequence - 1])
    assert program.wait_for_exit() == 0, program.read_stderr()
    cluster.start_nodes(*NODES)
    cluster.wait_for_full_view()
    engines = start_engines(cluster)
    gateway = Gateway(cluster, "--login-timeout=600", "--idle-timeout=600", "--order-timeout=600")
    connection = gateway.log_in(firm=0, sequence=first_sequence)
    consumer = Consumer()
    _, request_port = start_publisher(cluster, "itch", "--to", f"127.0.0.1:{consumer.port}")

    # Each order rests, so it causes one Accepted message, and one Add Order on the feed.
    connection.send_orders(*map(format_enter_order, tokens))
    accepted = connection.read_messages(len(tokens))
    assert [get_token(message) for message in accepted] == list(tokens)

    def read_outputs() -> list[list[bytes]]:
        outputs = [read_messages(cluster, *options, "--from", first_sequence)[:len(tokens)]
                   for options in (("--output", "--firm", 0), ("--stream", "itch"))]
        for messages in outputs:
            assert [message["sequence"] - first_sequence + 1
                    for message in messages] == list(tokens)
        return [get_payloads(messages) for messages in outputs]

    firm_output, feed = read_outputs()
    assert firm_output == accepted
    while (packet := consumer.receive_packet()).sequence <= LIMIT:
        pass
    requester = Consumer()
    for sequence in (LIMIT - 1, LIMIT):
        requester.socket.sendto(HEADER.pack(packet.session, sequence, 1),
                                ("127.0.0.1", request_port))
        answer = requester.receive_packet()
        assert (answer.sequence, answer.messages) == (sequence, [feed[sequence - first_sequence]])

    # After a snapshot, the messages come from the files of one engine and a fetched copy.
    cluster.read_output("snapshot")
    for engine in engines:
        engine.kill()
    cluster.remove_engine_directory(2)
    for replica_id in (1, 2):
        start_engine(cluster, replica_id)
    assert gateway.log_in(firm=0, sequence=LIMIT + 1).read_messages(9) == accepted[11:]
    assert read_outputs() == [firm_output, feed]
