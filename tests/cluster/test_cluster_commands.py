import signal

import pytest
import tomllib
from faults.injector.namespaces import can_create_namespaces
from support.cluster import SIDEDB, run_program, wait_until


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


def test_a_node_cannot_run_twice(cluster):
    result = cluster.run_command("serve", "--node", "log-1", check=False)
    assert result.returncode == 1
    assert f"in use by process {cluster.get_node('log-1')['pid']}" in result.stderr


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("cache_bytes", "cache_size", 'unknown setting "cache_size"'),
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
