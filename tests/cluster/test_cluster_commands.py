import os
import shutil
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
import tomllib
from faults.injector.namespaces import can_create_namespaces
from support.cluster import SIDEDB, Cluster, run_program, wait_until

SMALL_CLUSTER = ("--log-nodes=1", "--page-servers=1", "--loaders=1", "--scan-workers=1", "--standbys=0")


def test_status_lists_every_role_on_loopback(cluster):
    status = cluster.get_status()
    roles = {"primary", "standby", "log_node", "page_server", "controller", "gateway", "loader", "scan_worker"}
    assert {node["role"] for node in status["nodes"]} == roles
    assert len({node["pid"] for node in status["nodes"]}) == len(status["nodes"])
    assert all(node["address"].startswith("127.0.0.1:") for node in status["nodes"])
    assert status["log_bytes_appended"] >= status["commit_lsn"] > 0


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_automatic_ports_are_outside_the_ephemeral_range(tmp_path):
    script = "ip link set lo up && echo 10100 65535 > /proc/sys/net/ipv4/ip_local_port_range"
    script += ' && "$0" cluster up --dir "$1" && "$0" cluster down --dir "$1"'
    run_program("unshare", "--net", "bash", "-c", script, SIDEDB, tmp_path)
    assert max(node["port"] for node in tomllib.loads((tmp_path / "cluster.toml").read_text())["node"]) < 10100


def test_status_follows_killed_paused_and_restarted_nodes(create_cluster):
    cluster = create_cluster("--page-servers=2")
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE rates (lane integer PRIMARY KEY)")
    cluster.kill_node("page-1")
    cluster.signal_node("loader-1", signal.SIGSTOP)
    assert cluster.get_node("page-1")["state"] == cluster.get_node("loader-1")["state"] == "down"
    assert cluster.get_status()["under_replicated_shards"] == 1
    cluster.start_node("page-1")
    wait_until(lambda: cluster.get_status()["under_replicated_shards"] == 0, "the shard has two replicas")

    cluster.stop()
    assert {(node["state"], node["pid"]) for node in cluster.get_status()["nodes"]} == {("down", None)}


def test_zero_and_boolean_settings_have_their_documented_meaning(create_cluster):
    settings = ["slow_transaction_ms=0", "chunk_cache_bytes=0", f"scan_queue_timeout_ms={2**63 - 1}"]
    cluster = create_cluster(*SMALL_CLUSTER, settings=[*settings, "disable_isolation=1"])
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE TABLE rates (lane integer PRIMARY KEY); INSERT INTO rates VALUES (7)")
        assert scan.execute("SELECT lane FROM rates").fetchall() == [(7,)]
    text = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(text.replace("disable_isolation = 1", "disable_isolation = true"))
    # An added node gets the settings that were read for its peer.
    run_program(SIDEDB, "node", "add", "--role", "loader", "--dir", cluster.directory)
    assert tomllib.loads(cluster.cluster_file.read_text())["node"][-1]["settings"]["disable_isolation"] == 1


def test_a_copy_of_a_running_cluster_starts_no_node(cluster, tmp_path):
    copy = Cluster(shutil.copytree(cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data")))
    copy.cluster_file.unlink()
    copy.cluster_file.hardlink_to(cluster.cluster_file)
    assert "is running" in run_program(SIDEDB, "node", "drain", "--dir", copy.directory, "loader-1", check=False).stderr
    result = run_program(SIDEDB, "cluster", "up", "--dir", copy.directory, check=False)
    run_program(SIDEDB, "cluster", "down", "--dir", copy.directory)
    assert result.returncode == 1
    assert "copy of a running cluster" in result.stderr
    assert not (copy.directory / "data").exists()
    assert all(node["pid"] for node in cluster.get_status()["nodes"])


def test_a_copy_does_not_start_a_node_that_is_down_in_its_running_original(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    copy = Cluster(shutil.copytree(cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data")))
    cluster.kill_node("loader-1")
    result = run_program(SIDEDB, "cluster", "start", "--dir", copy.directory, "loader-1", check=False)
    run_program(SIDEDB, "cluster", "down", "--dir", copy.directory)
    assert result.returncode == 1


def test_a_copy_starts_only_after_its_paused_original_has_stopped(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    copy = Cluster(shutil.copytree(cluster.directory, tmp_path / "copy", ignore=shutil.ignore_patterns("data")))
    start_command = [SIDEDB, "cluster", "start", "--dir", copy.directory, "loader-1"]
    cluster.kill_node("loader-1")
    for process_id in [node["pid"] for node in cluster.get_status()["nodes"] if node["pid"]]:
        os.kill(process_id, signal.SIGSTOP)
    try:
        assert "copy of a running cluster" in run_program(*start_command, check=False).stderr
        cluster.stop()
        run_program(*start_command)
    finally:
        run_program(SIDEDB, "cluster", "down", "--dir", copy.directory)


def test_a_node_starts_while_a_killed_one_still_has_its_port(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    host, port = cluster.get_node("page-1")["address"].split(":")
    cluster.stop()
    with socket.create_server((host, int(port))) as listener:
        threading.Timer(3, listener.close).start()
        cluster.start_node("log-1")


def test_a_copy_on_other_addresses_does_not_use_the_added_nodes_of_its_original(create_cluster, tmp_path):
    cluster = create_cluster(*SMALL_CLUSTER)
    earlier_text = cluster.cluster_file.read_text()
    run_program(SIDEDB, "node", "add", "--dir", cluster.directory, "--role", "scan_worker", "added")
    cluster.stop()
    copy = Cluster(shutil.copytree(cluster.directory, tmp_path / "copy"))
    copy.cluster_file.write_text(earlier_text.replace("127.0.0.1", "127.0.0.2"))
    cluster.start()
    try:
        copy.start()
        assert copy.get_node("added")["state"] == "down"
        assert (
            "keep its data directory" in run_program(SIDEDB, "node", "remove", "--dir", copy.directory, "added").stdout
        )
    finally:
        copy.stop()
    assert cluster.get_node("added")["state"] == "up"


def test_status_has_the_totals_of_compactions(cluster):
    assert {"compactions", "received_compactions", "pending_compactions"} <= cluster.get_status().keys()


def test_a_failed_write_to_standard_error_keeps_the_exit_code(tmp_path):
    with open("/dev/full", "w") as full_file:
        assert subprocess.run([SIDEDB, "status", "--cluster", tmp_path / "missing"], stderr=full_file).returncode == 1


def test_a_repeated_addition_must_have_the_same_options(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, settings=["disable_isolation=false"])
    addition = [SIDEDB, "node", "add", "--dir", cluster.directory, "--role=page_server", "added"]
    for _ in range(2):
        run_program(*addition, "--zone=east", "--set=disable_isolation=true")
    for option in ("--zone=west", "--set=disable_isolation=false"):
        assert "exists with another" in run_program(*addition, option, check=False).stderr


def test_a_node_that_exits_during_the_command_is_started(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    process_id = cluster.get_node("loader-1")["pid"]
    os.kill(process_id, signal.SIGSTOP)
    with subprocess.Popen([SIDEDB, "cluster", "start", "--dir", cluster.directory, "loader-1"]) as command:
        time.sleep(0.5)
        os.kill(process_id, signal.SIGKILL)
        assert command.wait() == 0
    assert cluster.get_node("loader-1")["pid"] not in (None, process_id)


def test_a_node_whose_data_directory_was_deleted_is_stopped(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    node = cluster.get_node("gateway-1")
    shutil.rmtree(node["data_directory"])
    run_program(SIDEDB, "cluster", "down", "--dir", cluster.directory)
    state = cluster.get_node("gateway-1")["state"]
    if state != "down":
        os.kill(node["pid"], signal.SIGKILL)
    assert state == "down"


def test_a_node_cannot_run_twice(cluster):
    result = cluster.run_command("serve", "--node", "log-1", check=False)
    assert result.returncode == 1
    assert f"in use by process {cluster.get_node('log-1')['pid']}" in result.stderr


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("cache_bytes", "cache_size", 'unknown setting "cache_size"'),
        (
            "cache_bytes",
            "log_disks_can_roll_back = '1', cache_bytes",
            "log_disks_can_roll_back must be 0 or a positive",
        ),
        ("cache_bytes", "core_count = 1.5, cache_bytes", "core_count must be 0 or a positive integer"),
        ("cache_bytes", "publish_long_hold_ms = true, cache_bytes", "publish_long_hold_ms must be 0 or a positive"),
        ("'gateway'", "'gatewy'", 'node key "role"'),
        ("'log-2'", "'log-1'", "log-1 repeats"),
        ("[security]", "[security", "cluster.toml:1:"),
        ("credentials_directory", "directory", "[security] must have credentials_directory"),
    ],
)
def test_a_bad_cluster_file_names_the_cause(cluster, tmp_path, old, new, message):
    path = tmp_path / "cluster.toml"
    path.write_text(cluster.cluster_file.read_text().replace(old, new))
    result = run_program(SIDEDB, "status", "--cluster", path, check=False)
    assert result.returncode == 1
    assert message in result.stderr


def test_status_shows_the_demand_of_a_running_scan(cluster):
    def get_scan_class():
        return next(row for row in cluster.get_status()["bulk_classes"] if row["class"] == "scan")

    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE TABLE gated (id bigint PRIMARY KEY)")
        primary.execute("INSERT INTO gated VALUES " + ", ".join(f"({key})" for key in range(1000)))

        def run_query_and_check_demand():
            scan.execute("SELECT sum(a.id * b.id % 7) FROM gated a, gated b")
            return get_scan_class()["demand_threads"] > 0

        wait_until(run_query_and_check_demand, "the primary has the scan worker's report")
    assert "BUDGET_THREADS" in cluster.run_command("status").stdout


def test_status_shows_the_process_of_a_node_without_its_lock(create_cluster):
    """A node that restarts in place, as a primary does after a switchover, has no lock for a moment."""
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    node = cluster.get_node("loader-1")
    (Path(node["data_directory"]) / "node.lock").unlink()
    assert cluster.get_node("loader-1")["pid"] == node["pid"]
    cluster.kill_node("loader-1")
