"""`sidedb node` for log nodes, standbys, gateways and controllers, while transactions, loads and scans run."""

import contextlib
import shutil

import pytest
from cluster.test_membership import (
    WORKER_OPTIONS,
    assert_is_refused,
    assert_scan_finds_price,
    create_rates,
    load_rates,
    repeat_in_background,
    run_node_command,
)
from support.cluster import run_cluster, run_program, wait_until


@pytest.fixture
def cluster(tmp_path):
    with run_cluster(tmp_path / "cluster", *WORKER_OPTIONS) as running_cluster:
        create_rates(running_cluster)
        with running_cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE bookings (id bigint PRIMARY KEY)")
        yield running_cluster


def list_names(cluster, *roles):
    return sorted(node["name"] for role in roles for node in cluster.list_nodes(role))


def count_bookings(connection):
    return connection.execute("SELECT count(*) FROM bookings").fetchone()[0]


@contextlib.contextmanager
def run_bookings(cluster):
    """Fails if a booking fails, or if a scan lacks an acknowledged one."""
    with cluster.connect_primary() as connection, cluster.connect_scan() as scan:
        first_id = count_bookings(scan)

        def book_and_scan(iteration):
            connection.execute("INSERT INTO bookings VALUES (%s)", [first_id + iteration])
            assert count_bookings(scan) == first_id + iteration

        with repeat_in_background(book_and_scan):
            yield
        assert count_bookings(scan) > first_id


def test_every_log_node_is_replaced_during_bookings(cluster):
    with cluster.connect_scan() as pinned_scan:
        pinned_scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        assert count_bookings(pinned_scan) == 0
        with run_bookings(cluster), repeat_in_background(lambda _: load_rates(cluster, 1)):
            cluster.kill_node("log-1")
            assert_is_refused(cluster, "no majority; log-1 does not respond", "remove", "log-2")
            for name in ("log-1", "log-2", "log-3"):
                run_node_command(cluster, "add", "--role", "log_node")
                run_node_command(cluster, "remove", name)
            cluster.kill_node("log-4")
            load_rates(cluster, 3)
        load_rates(cluster, 2)
        assert count_bookings(pinned_scan) == 0
    cluster.stop()
    shutil.rmtree(cluster.directory / "data" / "log-5")
    cluster.start()
    assert list_names(cluster, "log_node") == ["log-4", "log-5", "log-6"]
    assert_scan_finds_price(cluster, 2)
    assert_is_refused(cluster, "cannot be used again", "add", "log-1")


def test_the_log_grows_to_five_nodes_and_shrinks_to_three(cluster):
    old_file = shutil.copy(cluster.cluster_file, cluster.directory / "old.toml")
    with run_bookings(cluster):
        for _ in range(2):
            run_node_command(cluster, "add", "--role", "log_node")
        for name in ("log-1", "log-2"):
            cluster.kill_node(name)
        load_rates(cluster, 2)
        for name in ("log-1", "log-2"):
            run_program(cluster.executable, "node", "remove", "--cluster", old_file, name)
        cluster.kill_node("log-3")
        load_rates(cluster, 3)
    assert list_names(cluster, "log_node") == ["log-3", "log-4", "log-5"]
    cluster.start_node("log-3")
    wait_until(lambda: cluster.run_command("status", "--check", check=False).returncode == 0, "a healthy cluster")


def test_a_copied_log_node_does_not_use_the_logged_addresses(cluster, tmp_path):
    old_text = cluster.cluster_file.read_text()
    run_node_command(cluster, "add", "--role", "log_node")
    wait_until(lambda: cluster.get_node("log-1")["metrics"]["configuration_number"] > 0, "the new configuration")
    log_port, loader_port = (cluster.get_node(name)["address"].split(":")[1] for name in ("log-1", "loader-1"))
    for name in ("log-1", "loader-1"):
        cluster.kill_node(name)
    for name in ("credentials", "data/log-1"):
        shutil.copytree(cluster.directory / name, tmp_path / "copy" / name)
    copied_file = tmp_path / "copy" / "cluster.toml"
    copied_file.write_text(old_text.replace(f"port = {log_port}\n", f"port = {loader_port}\n"))
    result = run_program(cluster.executable, "serve", "--cluster", copied_file, "--node=log-1", check=False, timeout=30)
    assert result.returncode == 1
    assert "needs an entry for log node log-4" in result.stderr


def test_the_primary_the_gateway_and_the_controller_are_replaced(cluster):
    assert_is_refused(cluster, "primary-1 is the primary", "remove", "primary-1")
    with run_bookings(cluster):
        for role in ("standby", "gateway", "controller"):
            run_node_command(cluster, "add", "--role", role)
        assert_is_refused(cluster, "open sessions", "remove", "gateway-1")
        run_node_command(cluster, "remove", "standby-1")
    run_program(cluster.executable, "primary", "switchover", "--cluster", cluster.cluster_file)
    for name in ("primary-1", "controller-1", "gateway-1"):
        run_node_command(cluster, "drain", name)
        run_node_command(cluster, "remove", name)
    names = list_names(cluster, "primary", "standby", "gateway", "controller")
    assert names == ["controller-2", "gateway-2", "standby-2"]
    cluster.start()  # reads the new addresses
    with run_bookings(cluster):
        load_rates(cluster, 2)
    assert_scan_finds_price(cluster, 2)
