"""What `promote` and `init --from-cluster` refuse, before they halt or move anything."""

import json
import shutil
import subprocess
from pathlib import Path

import pytest

from harness.audit import SMALL_SEGMENTS, assert_failure, commit_mixed_orders, read_entries
from harness.cluster import NODES, Cluster
from harness.engines import start_engines, wait_for_states
from harness.market import Market
from harness.standby import (copy_client_files, create_copy, promote_site, read_report,
                             start_standby, wait_for_reports, wait_until_copied)
from harness.storage import flip_bit
from harness.waiting import TIMEOUT_SECONDS, wait_until

pytestmark = pytest.mark.parametrize("transport", ["network"])
PLANNED = ("--planned", "--timeout", TIMEOUT_SECONDS)


def prepare_second_site(cluster: Cluster, tmp_path: Path, **settings: object) -> tuple[Path, Path]:
    """Returns the site's directory and its copy. The first site keeps running."""
    cluster.start(**settings)
    commit_mixed_orders(cluster, 5 if settings else 1)
    return (copy_client_files(cluster.directory, tmp_path / "second-site"),
            create_copy(cluster, tmp_path / "copy"))


def assert_refusal(cluster: Cluster, site: Path, copy: Path, text: str, *arguments: object) -> None:
    config = (site / "cluster.toml").read_bytes()
    assert_failure(cluster.run_command("promote", "--standby", copy, *arguments, directory=site), 2,
                   text)
    assert (site / "cluster.toml").read_bytes() == config
    assert not (site / "promotion.tmp").exists()


def fail_over(cluster: Cluster, tmp_path: Path) -> Path:
    """Promotes and starts a second site, and returns its copy."""
    site, copy = prepare_second_site(cluster, tmp_path)
    cluster.cut_power(*NODES)
    promote_site(cluster, site, copy)
    cluster.directory = site
    cluster.start_nodes(*NODES)
    cluster.commit_orders(5)
    return copy


def test_a_lagging_copy_does_not_replace_longer_logs(cluster: Cluster, tmp_path: Path) -> None:
    copy = create_copy(cluster, fail_over(cluster, tmp_path))
    cluster.commit_orders(5)
    cluster.kill_nodes(*NODES)
    assert_refusal(cluster, cluster.directory, copy, "has an order or a command at index")
    cluster.start_nodes(*NODES)
    cluster.check_promises()
    cluster.stop_nodes(*NODES)
    assert "is lost" in promote_site(cluster, cluster.directory, copy, "--discard-later-entries")


@pytest.mark.parametrize("fault", ["unreadable", "damaged", "missing", "old_configuration"])
def test_a_repeat_without_its_record_voids_no_order(cluster: Cluster, tmp_path: Path,
                                                    fault: str) -> None:
    first_site = cluster.directory
    copy = fail_over(cluster, tmp_path)
    cluster.stop_nodes(*NODES)
    site, config = cluster.directory, (cluster.directory / "cluster.toml").read_bytes()
    record = site / "promoted-generation"
    if fault == "old_configuration":
        shutil.copy(first_site / "cluster.toml", site)
    elif fault == "damaged":
        record.write_bytes(bytes(8))
    else:
        record.unlink()
    if fault == "unreadable":
        record.mkdir()
    result = cluster.run_command("promote", "--standby", copy)
    cause = {"missing": "has an order", "old_configuration": "is of generation"}
    assert result.returncode != 0 and cause.get(fault, record.name) in result.stderr, result
    (site / "cluster.toml").write_bytes(config)
    cluster.start_nodes(*NODES)
    cluster.check_promises()


def test_a_repeat_with_other_hosts_fails(cluster: Cluster, tmp_path: Path) -> None:
    site, copy = prepare_second_site(cluster, tmp_path)
    cluster.cut_power(*NODES)
    hosts = ("--colocate-memnodes", "--hosts", "127.0.0.1,127.0.0.2,127.0.0.3")
    other_hosts = (*hosts[:2], "127.0.0.1,127.0.0.2,127.0.0.4")
    promote_site(cluster, site, copy, *hosts)
    assert_refusal(cluster, site, copy, "init NEW --from-cluster", *other_hosts)
    for option in ("--base-port=7400", "--spare-hosts=127.0.0.5", "--set=idle_mode=sleep"):
        assert_refusal(cluster, site, copy, option.replace("=", " ", 1), *hosts, option)
    assert "already promoted" in promote_site(cluster, site, copy, *hosts)
    result = cluster.run_command("init", "--from-cluster", site, "--from-archive", copy,
                                 *other_hosts, directory=tmp_path / "third-site")
    assert result.returncode == 0, result


def test_a_repeat_with_a_longer_copy_or_with_planned_is_refused(cluster: Cluster,
                                                                tmp_path: Path) -> None:
    site, short_copy = prepare_second_site(cluster, tmp_path)
    cluster.commit_orders(5)
    long_copy = create_copy(cluster, tmp_path / "long-copy")
    promote_site(cluster, site, short_copy, "--ignore-running-site")
    assert_refusal(cluster, site, long_copy, f"{long_copy} ends at index", "--ignore-running-site")
    assert_refusal(cluster, site, short_copy, "the old site is not fenced", *PLANNED)

    site = next(site.glob("before-generation-*"))
    assert "No order is lost" in promote_site(cluster, site, short_copy, *PLANNED)
    assert "already promoted" in promote_site(cluster, site, short_copy, *PLANNED)
    cluster.stop_nodes(*NODES)
    cluster.directory = site.rename(tmp_path / "third-site")
    cluster.start_nodes(*NODES)
    cluster.check_promises()


def test_a_damaged_older_segment_halts_nothing(cluster: Cluster, tmp_path: Path) -> None:
    site, copy = prepare_second_site(cluster, tmp_path, **SMALL_SEGMENTS)
    segments = sorted((copy / "segments").glob("*.segment"))
    assert len(segments) >= 3
    order = next(entry for entry in read_entries(cluster, "--archive", copy)
                 if entry["type"] == "order")
    flip_bit(segments[0], segments[0].read_bytes().index(bytes.fromhex(order["payload_hex"])))
    for arguments in (PLANNED, ("--ignore-running-site",)):
        assert_refusal(cluster, site, copy, f"damaged: {segments[0]}", *arguments)
    cluster.commit_orders(1)
    for path in segments:
        path.unlink()
    assert "No order is lost" in promote_site(cluster, site, create_copy(cluster, copy), *PLANNED)
    cluster.stop_nodes(*NODES)
    cluster.directory = site
    cluster.start_nodes(*NODES)
    cluster.check_promises()


def test_damaged_output_is_refused_until_it_is_deleted(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    start_engines(cluster, "scripted_engine")
    wait_for_states(cluster, *["running"] * 3)
    cluster.commit_orders(5)
    index = json.loads(cluster.read_output("snapshot"))["index"]
    copy = tmp_path / "copy"
    standby = start_standby(cluster, copy)
    wait_until(lambda: read_report(standby).get("snapshot_index", 0) >= index, "it has the output")
    assert standby.terminate() == 0
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    cluster.cut_power(*NODES)
    path = max((copy / "engine").rglob("*.output"), key=lambda path: path.stat().st_size)
    flip_bit(path, 10)
    assert_refusal(cluster, site, copy, f"damaged: {path}")
    path.unlink()
    assert "lacks some output" in promote_site(cluster, site, copy)


def test_a_running_site_is_not_continued_without_its_terminal_halt(cluster: Cluster,
                                                                   tmp_path: Path) -> None:
    site, copy = prepare_second_site(cluster, tmp_path)
    cluster.stop_nodes("replica-1", "replica-2")
    shutil.rmtree(site / "keys")
    assert_refusal(cluster, site, copy, "--planned")
    cluster.start_nodes("replica-2")
    successor = tmp_path / "successor"
    assert_failure(cluster.run_command("init", "--from-cluster", site, "--from-archive", copy,
                                       directory=successor), 2, "old replicas are running")
    assert not list(successor.iterdir())

    copy_client_files(cluster.directory, site)
    promote_site(cluster, site, copy, *PLANNED)
    third_site = copy_client_files(cluster.directory, tmp_path / "third-site")
    standby = start_standby(cluster, tmp_path / "third-copy")
    wait_until(lambda: "has ended this site's log" in standby.read_stderr(), "the standby warns")
    assert standby.terminate() == 0
    assert "No order is lost" in promote_site(cluster, third_site, tmp_path / "third-copy")


@pytest.mark.parametrize("name", ["replica-0", "replica-2/data"])
@pytest.mark.parametrize("kind", ["mount", "link"])
def test_a_volume_that_would_move_halts_nothing(cluster: Cluster, tmp_path: Path, name: str,
                                                kind: str) -> None:
    site, copy = prepare_second_site(cluster, tmp_path)
    path, volume = site / name, tmp_path / "volume"
    volume.mkdir()
    path.parent.mkdir(exist_ok=True)
    if kind == "link":
        path.symlink_to(volume)
    else:
        path.mkdir()
        cluster.command_prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c",
                                  f'mount --bind {volume} {path} && exec "$@"', "sh"]
        if subprocess.run([*cluster.command_prefix, "true"]).returncode != 0:
            pytest.skip("lacks the privilege to mount in a private namespace")
    process = cluster.start_command("promote", "--standby", copy, *PLANNED, directory=site)
    cluster.command_prefix = []
    assert process.wait_for_exit() == 2 and f"{path} is a mount point" in process.read_stderr()
    assert (site / "cluster.toml").exists()
    cluster.commit_orders(1)


def test_a_partition_is_not_added_onto_a_volume(cluster: Cluster, tmp_path: Path) -> None:
    cluster.start()
    (tmp_path / "volume").mkdir()
    (cluster.directory / "partition-1").symlink_to(tmp_path / "volume")
    assert_failure(cluster.run_command("add-partition", "--partition", 1), 2, "symbolic link")
    assert "administration" not in {entry["type"] for entry in cluster.read_log(0)}


@pytest.mark.parametrize("partition_count", [1, 2])
def test_a_copy_without_an_added_partition_is_not_restorable(cluster: Cluster, tmp_path: Path,
                                                             partition_count: int) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(partition_count)
    assert all(market.submit_order(partition, 0) for partition in range(partition_count))
    site = copy_client_files(cluster.directory, tmp_path / "second-site", partition_count)
    standby = start_standby(cluster, copy, directory=site)
    wait_until(lambda: read_report(standby).get("restorable"), "the copy is restorable")
    cluster.read_output("add-partition", "--partition", partition_count)
    wait_until(lambda: all(line.endswith('"restorable":false}')
                           for line in standby.read_stdout().split("\n")[:-1][-10:]),
               "no partition's copy is restorable")
    assert standby.terminate() == 0
    market.stop_partitions(*range(partition_count))
    assert_refusal(cluster, site, copy, f"Add partition-{partition_count}")


@pytest.mark.parametrize("empty_partition", [0, 1])
@pytest.mark.parametrize("arguments", [(), PLANNED])
def test_a_market_with_an_empty_log_is_promoted(cluster: Cluster, tmp_path: Path,
                                                empty_partition: int,
                                                arguments: tuple[object, ...]) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    assert market.submit_order(1 - empty_partition, 0)
    index = market.read_log(1 - empty_partition)[-1]["index"]
    standby = start_standby(cluster, copy)
    wait_until(lambda: {(empty_partition, 0), (1 - empty_partition, index)} <= {
        (report["partition"], report["durable_index"])
        for report in map(json.loads, standby.read_stdout().split("\n")[:-1])
        if report["restorable"]}, "both copies are complete")
    assert standby.terminate() == 0
    site = copy_client_files(cluster.directory, tmp_path / "second-site", 2)
    if not arguments:
        market.stop_partitions(0, 1)
    promote_site(cluster, site, copy, *arguments)
    cluster.stop_nodes(*cluster.nodes)
    cluster.directory = site
    market.start_partitions(0, 1)
    if arguments:
        cluster.read_output("resume")
    for partition in (0, 1):
        assert market.submit_order(partition, 0)
        entry_types = [entry["type"] for entry in market.read_log(partition)]
        assert entry_types.count("order") == 1 + (partition != empty_partition)


def test_one_replica_does_not_make_a_standby_omit_the_start_of_the_log(cluster: Cluster,
                                                                       tmp_path: Path) -> None:
    cluster.start(**SMALL_SEGMENTS)
    site = copy_client_files(cluster.directory, tmp_path / "second-site")
    cluster.stop_nodes("replica-1")
    cluster.set_setting("retention_bytes", 512 << 10)
    cluster.start_nodes("replica-1")

    def is_trimmed() -> bool:
        commit_mixed_orders(cluster, 3)
        return bool(cluster.get_replica_status(1)["first_index"] > 1)

    wait_until(is_trimmed, "replica 1 has trimmed its log")
    cluster.stop_nodes("replica-2")
    standby = start_standby(cluster, tmp_path / "copy", directory=site)
    wait_until(lambda: read_report(standby).get("connected_replicas") == 2, "two replicas answer")
    wait_for_reports(standby, 10)
    cluster.set_setting("retention_bytes", 0)
    cluster.start_nodes("replica-2")
    wait_until_copied(cluster, standby)
    assert read_entries(cluster, "--archive", tmp_path / "copy")[0]["index"] == 1


def test_a_partition_that_the_standby_never_reached_is_not_an_empty_log(cluster: Cluster,
                                                                        tmp_path: Path) -> None:
    market, copy = Market(cluster), tmp_path / "copy"
    market.start(2)
    assert market.submit_order(0, 0) and market.submit_order(1, 0)
    market.stop_partitions(1)
    standby = start_standby(cluster, copy)
    wait_until(lambda: '"partition": 1' in standby.read_stdout() and any(
        json.loads(line)["durable_index"] for line in standby.read_stdout().split("\n")[:-1]),
        "both processes report")
    assert standby.terminate() == 0
    market.stop_partitions(0)
    site = copy_client_files(cluster.directory, tmp_path / "second-site", 2)
    assert_refusal(cluster, site, copy, "partition-1 is not a standby's copy")
