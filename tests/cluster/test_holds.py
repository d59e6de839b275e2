"""Retention holds: a position stays readable without a session, and is released visibly."""

import json
import shutil

import pytest
from support.cluster import run_cluster, wait_until
from support.sql_results import run_simple_query

OPTIONS = ["--loaders=1", "--scan-workers=1", "--standbys=0"]
SETTINGS = [
    "minimum_history_ms=200",
    "read_lease_ms=1500",
    "flush_interval_ms=200",
    "minimum_shard_bytes=65536",
    "log_file_bytes=1048576",
]
ROW_COUNT = 2000
SNAPSHOT_TOO_OLD = "72000"


@pytest.fixture(scope="module")
def shared_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("holds"), *OPTIONS, settings=SETTINGS) as cluster:
        yield cluster


def execute(cluster, statement):
    with cluster.connect_primary() as connection:
        connection.execute(statement)


def load_generation(cluster, table, generation, row_count=ROW_COUNT):
    path = cluster.directory / "rows.csv"
    path.write_text("k,v,note\n" + "".join(f"{k},{generation},{hash((k, generation))}\n" for k in range(row_count)))
    cluster.run_command("load", f"--table={table}", "--on-conflict=replace", path)


def create_tables(cluster, *tables):
    for table in tables:
        execute(cluster, f"CREATE TABLE {table} (k int PRIMARY KEY, v int, note text); CREATE INDEX ON {table} (v)")
        load_generation(cluster, table, 1)


def create_hold(cluster, *arguments):
    return json.loads(cluster.run_command("holds create", "--json", *arguments).stdout)["lsn"]


def list_holds(cluster):
    return json.loads(cluster.run_command("holds list", "--json").stdout)


def get_release_reason(cluster, name):
    return {hold["name"]: hold["reason"] for hold in list_holds(cluster)["released"]}.get(name)


def list_metrics(cluster, name):
    return [node["metrics"][name] for node in cluster.list_nodes("page_server") if node["state"] != "down"]


def read_totals(cluster, table, lsn):
    """The row count and the sum of v, or the SQLSTATE."""
    with cluster.connect_scan() as connection:
        connection.execute(f"SET sidedb.snapshot_lsn = {lsn}")
        outcome = run_simple_query(connection, f"SELECT count(note), sum(v) FROM {table}")
    return outcome.sqlstate or tuple(map(int, outcome.rows[0]))


def wait_for_collection(cluster):
    lsn = cluster.get_status()["commit_lsn"]
    for name in ("history_horizon_lsn", "flushed_lsn"):
        wait_until(lambda name=name: min(list_metrics(cluster, name)) >= lsn, f"{name} has reached {lsn}")


def wait_until_replicated(cluster):
    def is_replicated():
        status = cluster.get_status()
        return {node["state"] for node in status["nodes"]} == {"up"} and status["under_replicated_shards"] == 0

    wait_until(is_replicated, "all shards are replicated")


def test_a_hold_survives_loads_ddl_splits_restarts_repairs_and_moves(create_cluster):
    cluster = create_cluster(*OPTIONS, settings=SETTINGS)
    tables = ["refreshed", "deleted", "truncated", "dropped"]
    create_tables(cluster, *tables)
    first_lsn = create_hold(cluster, "first")
    execute(cluster, "UPDATE refreshed SET v = 2")
    second_lsn = create_hold(cluster, "--table=refreshed", "second")
    shard_count = cluster.get_status()["shards"]
    for generation in range(3, 9):
        load_generation(cluster, "refreshed", generation, 20 * ROW_COUNT)
    wait_until(lambda: cluster.get_status()["shards"] > shard_count, "a shard is split")
    execute(cluster, "UPDATE refreshed SET note = repeat(note, 4)")  # truncates the log
    execute(cluster, "DELETE FROM deleted; TRUNCATE truncated; DROP TABLE dropped; ALTER TABLE refreshed DROP note")

    def assert_held_rows():
        wait_until_replicated(cluster)
        wait_for_collection(cluster)
        assert [read_totals(cluster, table, first_lsn) for table in tables] == [(ROW_COUNT, ROW_COUNT)] * len(tables)
        assert read_totals(cluster, "refreshed", second_lsn) == (ROW_COUNT, 2 * ROW_COUNT)

    wait_until(lambda: cluster.get_status()["compactions"] > 0, "runs are merged")
    assert_held_rows()
    cluster.stop()
    cluster.start()
    assert_held_rows()
    for name in ("page-1", "page-2", "page-3"):
        cluster.kill_node(name)
        shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_node(name)
        assert_held_rows()
    cluster.run_command("node drain", "page-1")
    wait_until(lambda: cluster.get_node("page-1")["replicas"] == 0, "page-1 is drained")
    assert_held_rows()


def test_a_hold_keeps_only_its_position_and_tables_until_it_is_released(shared_cluster):
    cluster = shared_cluster
    create_tables(cluster, "held", "other")
    lsn = create_hold(cluster, "--table=held", "--owner=audit", "only")
    execute(cluster, "UPDATE held SET v = 2")
    later_lsn = cluster.get_status()["commit_lsn"]

    def is_collected(table, position):
        execute(cluster, "UPDATE held SET v = v + 1; UPDATE other SET v = v + 1")
        wait_for_collection(cluster)
        return read_totals(cluster, table, position) == SNAPSHOT_TOO_OLD

    wait_until(lambda: is_collected("held", later_lsn), "a later position is collected")
    wait_until(lambda: is_collected("other", lsn), "the other table is collected")
    assert read_totals(cluster, "held", lsn) == (ROW_COUNT, ROW_COUNT)
    (hold,) = list_holds(cluster)["holds"]
    assert (hold["name"], hold["lsn"], hold["owner"]) == ("only", lsn, "audit") and hold["held_bytes"] > 0
    assert cluster.get_status()["held_bytes"] > 0

    cluster.run_command("holds release", "only")
    assert get_release_reason(cluster, "only") == "requested"
    wait_until(lambda: is_collected("held", lsn), "the released position is collected")
    assert cluster.get_status()["held_bytes"] == 0


@pytest.mark.parametrize(("option", "reason"), [("--expires=1s", "expired"), ("--budget=1KiB", "over_budget")])
def test_a_hold_is_released_at_its_limit(shared_cluster, option, reason):
    create_tables(shared_cluster, reason)
    lsn = create_hold(shared_cluster, option, reason)
    execute(shared_cluster, f"TRUNCATE {reason}")
    wait_until(lambda: get_release_reason(shared_cluster, reason) == reason, "the hold is released")
    wait_for_collection(shared_cluster)
    wait_until(lambda: read_totals(shared_cluster, reason, lsn) == SNAPSHOT_TOO_OLD, "the position is collected")


@pytest.mark.parametrize(
    ("command", "arguments", "message"),
    [
        ("create", ["--table=missing", "name"], "does not exist"),
        ("create", [""], "name: the value is empty"),
        ("create", ["x" * 257], "at most 256 bytes"),
        ("create", ["--expires=-1d", "name"], "--expires"),
        ("create", ["--expires=1y", "name"], "--expires"),
        ("release", ["missing"], "does not exist"),
    ],
)
def test_invalid_arguments_are_refused(shared_cluster, command, arguments, message):
    result = shared_cluster.run_command(f"holds {command}", *arguments, check=False)
    assert result.returncode == 1 and message in result.stderr


def test_low_disk_space_releases_the_holds_that_take_space_oldest_first(create_cluster):
    cluster = create_cluster(*OPTIONS, settings=[*SETTINGS, f"page_server.reserved_disk_bytes={1 << 50}"])
    execute(cluster, "CREATE TABLE unchanged (k int); CREATE TABLE changed AS SELECT generate_series(1, 1000) AS k")
    create_hold(cluster, "--table=unchanged", "free")
    assert "already exists" in cluster.run_command("holds create", "free", check=False).stderr
    for name in ("older", "newer"):
        create_hold(cluster, name)
    execute(cluster, "UPDATE changed SET k = -k")
    wait_until(lambda: get_release_reason(cluster, "newer") == "low_disk_space", "the newer hold is released")
    holds = list_holds(cluster)
    assert [hold["name"] for hold in holds["released"]] == ["older", "newer"]
    assert [hold["name"] for hold in holds["holds"]] == ["free"]
