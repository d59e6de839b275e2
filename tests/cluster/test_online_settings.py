"""`sidedb settings`: values that change while the nodes run, and the replica count of a table."""

import json
import time

import pytest
from cluster.test_failover_sessions import replace_primary
from cluster.test_log_membership import run_bookings
from cluster.test_membership import assert_scan_finds_price, create_rates, load_rates
from faults.test_client_partitions import try_connect
from psycopg import errors
from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster, wait_until
from support.known_bugs import check_result, mark_known_bug


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("settings") / "cluster", "--loaders=1", "--scan-workers=1") as cluster:
        create_rates(cluster)
        with cluster.connect_primary() as connection:
            connection.execute("CREATE TABLE bookings (id bigint PRIMARY KEY)")
        yield cluster


def run_settings(cluster, action, *arguments):
    return json.loads(cluster.run_command(f"settings {action}", "--json", *arguments).stdout)


def map_values_by_node(output):
    return {node: entry["value"] for entry in output["settings"] for node in entry["nodes"]}


def exceeds_row_budget(connection):
    try:
        connection.execute("SELECT sum(id) FROM counted")
        return False
    except errors.Error as error:
        assert "budget" in str(error)
        return True


def test_a_value_reaches_open_sessions_and_survives_failovers_and_restarts(cluster):
    options = {"options": "-c sidedb.offload=off"}
    with cluster.connect_primary(**options) as connection:
        connection.execute("CREATE TABLE counted AS SELECT generate_series(1, 500) AS id")
        assert not exceeds_row_budget(connection)
        output = run_settings(cluster, "set", "primary.statement_row_budget=100")
        assert map_values_by_node(output) == {"primary-1": 100, "standby-1": 100}
        assert exceeds_row_budget(connection)
    replace_primary(cluster)
    with cluster.connect_primary(**options) as connection:
        assert exceeds_row_budget(connection)
    cluster.stop()
    cluster.start()
    with cluster.connect_primary(**options) as connection:
        wait_until(lambda: exceeds_row_budget(connection), "the primary has the logged value")
        run_settings(cluster, "reset", "statement_row_budget")
        assert not exceeds_row_budget(connection)


def test_the_value_of_a_role_takes_precedence(cluster):
    cluster.kill_node("loader-1")
    assert run_settings(cluster, "set", "flush_interval_ms=20000")["silent_nodes"] == ["loader-1"]
    run_settings(cluster, "set", "page_server.flush_interval_ms=10000")
    cluster.start_node("loader-1")
    expected_values = {
        node["name"]: 10000 if node["role"] == "page_server" else 20000 for node in cluster.get_status()["nodes"]
    }
    wait_until(
        lambda: map_values_by_node(run_settings(cluster, "get", "flush_interval_ms")) == expected_values,
        "loader-1 has the value",
    )
    assert set(map_values_by_node(run_settings(cluster, "reset", "flush_interval_ms")).values()) == {30000}
    assert "all nodes" in cluster.run_command("settings get").stdout


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (["primary.thread_count=3"], "thread_count needs a restart"),
        (["absent=1"], 'unknown setting "absent"'),
        (["absent.replica_count=1"], 'unknown role "absent"'),
        (["flush_interval_ms=0"], "positive integer"),
        (["flush_interval_ms=soon"], "positive integer"),
        (["flush_interval_ms"], "NAME=VALUE"),
        (["replica_count=4"], "3 active page servers"),
        (["replica_count=2", "--table=absent"], "absent"),
        (["flush_interval_ms=5", "--table=rates"], "only to replica_count"),
    ],
)
def test_an_invalid_change_is_refused(cluster, arguments, expected_message):
    result = cluster.run_command("settings set", *arguments, check=False)
    assert result.returncode == 1
    assert expected_message in result.stderr


def count_extra_replicas(cluster):
    """The replicas beyond two for each shard, once no shard lacks one."""
    status = cluster.get_status()
    servers = [node for node in status["nodes"] if node["role"] == "page_server"]
    replica_count = sum(server["metrics"]["replica_count"] for server in servers)
    return replica_count - 2 * status["shards"] if status["under_replicated_shards"] == 0 else None


def test_the_replica_count_of_a_table_changes_online(cluster):
    load_rates(cluster, 2)
    with run_bookings(cluster), cluster.connect_primary() as connection:
        # The index was planned with the earlier count.
        with connection.transaction():
            connection.execute("CREATE INDEX ON rates (price)")
            run_settings(cluster, "set", "replica_count=3", "--table=rates")
        wait_until(lambda: count_extra_replicas(cluster) == 2, "the table and its index have three replicas")
        load_rates(cluster, 3)
    for name in ("page-1", "page-2"):
        cluster.kill_node(name)
    assert_scan_finds_price(cluster, 3)
    for name in ("page-1", "page-2"):
        cluster.start_node(name)
    with run_bookings(cluster):
        run_settings(cluster, "set", "replica_count=2", "--table=rates")
        load_rates(cluster, 4)
        wait_until(lambda: count_extra_replicas(cluster) == 0, "the third replicas are dropped")
    assert run_settings(cluster, "get", "replica_count", "--table=rates")["replica_count"] == 2
    assert_scan_finds_price(cluster, 4)


def test_the_first_statement_after_a_restart_has_the_logged_value(create_cluster):
    cluster = create_cluster("--page-servers=3", "--standbys=0", "--loaders=0", "--scan-workers=0")
    names = [node["name"] for node in cluster.get_status()["nodes"]]
    for replica_count in 3, 1, 3:
        run_settings(cluster, "set", f"replica_count={replica_count}")
        cluster.stop()
        for name in sorted(names, key=lambda name: name == "log-3"):
            cluster.start_node(name)
        with wait_until(lambda: try_connect(cluster.primary_url), "the primary accepts SQL") as connection:
            connection.execute("DROP TABLE IF EXISTS ports; CREATE TABLE ports (id int PRIMARY KEY)")
        assert run_settings(cluster, "get", "--table=ports", "replica_count")["replica_count"] == replica_count


@mark_known_bug("a page server reads flush_interval_ms only when an interval ends")
def test_a_shorter_flush_interval_applies_before_the_previous_one_ends(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER, settings=["flush_interval_ms=3600000"])
    # By then, the first interval has begun and the flush at the server's start has ended.
    wait_until(lambda: cluster.get_node("page-1")["state"] == "up", "the page server has caught up")
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE unflushed (id int PRIMARY KEY)")
        primary.execute("INSERT INTO unflushed VALUES (1)")
    run_settings(cluster, "set", "flush_interval_ms=100")
    deadline = time.monotonic() + 3

    def is_flushed():
        return cluster.get_node("page-1")["metrics"].get("stored_bytes", 0) > 0

    wait_until(lambda: is_flushed() or time.monotonic() > deadline, "the row is flushed or 30 intervals have passed")
    check_result(is_flushed(), True)
