"""`sidedb loads revert`, and scans of the position before a load or at a time."""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.backups import SHORT_HISTORY, SMALL_CLUSTER, execute_sql, load_csv, query_rows, run_json_command
from support.cluster import run_cluster, wait_until
from support.known_bugs import check_exit_code, mark_known_bug
from support.loading import list_policy_options

ROW_COUNT = 20_000


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    settings = [*SHORT_HISTORY, "load_revert_seconds=86400"]
    options = ["--loaders=2", "--scan-workers=1", "--standbys=0"]
    with run_cluster(tmp_path_factory.mktemp("revert"), *options, settings=settings) as cluster:
        execute_sql(cluster, "CREATE TABLE ticks (k int)")
        yield cluster


@pytest.fixture
def table(source, request):
    name = "t_" + "".join(filter(str.isalnum, request.node.name))[-40:].lower()
    execute_sql(source, f"CREATE TABLE {name} (k int PRIMARY KEY, v int, note text); CREATE INDEX ON {name} (v)")
    load_csv(source, name, "k,v,note", [(k, k, hash((k, 0))) for k in range(ROW_COUNT)])
    return name


def scan_rows(cluster, table, setting="sidedb.snapshot_lsn", value=0):
    with cluster.connect_scan() as connection:
        connection.execute(f"SET {setting} = '{value}'")
        return dict(connection.execute(f"SELECT k, v FROM {table}").fetchall())


def assert_rows_equal(cluster, table, expected_rows):
    """On both endpoints, by key and through the index."""
    assert scan_rows(cluster, table) == expected_rows
    with cluster.connect_primary() as connection:
        for key in [*range(12), *range(ROW_COUNT - 2, ROW_COUNT + 6)]:
            expected = [(expected_rows[key],)] if key in expected_rows else []
            assert connection.execute(f"SELECT v FROM {table} WHERE k = {key}").fetchall() == expected
            for (value,) in expected:
                assert (key,) in connection.execute(f"SELECT k FROM {table} WHERE v = {value}").fetchall()


def wait_for_collection(cluster):
    """Afterwards only holds keep the present position."""
    lsn = cluster.get_status()["commit_lsn"]

    def is_collected():
        execute_sql(cluster, "INSERT INTO ticks VALUES (1)")
        return all(node["metrics"]["history_horizon_lsn"] > lsn for node in cluster.list_nodes("page_server"))

    wait_until(is_collected, f"the history horizon has passed {lsn}")


def has_sealed_revert(cluster, label):
    return [load["state"] for load in run_json_command(cluster, "loads list", f"revert:{label}")] == ["sealed"]


def run_failing_revert(cluster, label):
    result = cluster.run_command("loads revert", label, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


@pytest.mark.parametrize(
    ("mode", "policy", "step"),
    [
        ("upsert", "replace", 1),
        ("upsert", "keep-newer", 5000),
        ("update", "replace", 5000),
        ("update", "keep-newer", 1),
        ("delete", "replace", 1),
        ("delete", "keep-newer", 5000),
        ("replace-table", "replace", 2),
    ],
)
def test_revert_keeps_later_writes(source, table, mode, policy, step):
    execute_sql(source, f"DELETE FROM {table} WHERE k = 7; UPDATE {table} SET v = -8 WHERE k = 8")
    earlier_rows = scan_rows(source, table)
    keys = sorted({*range(10), *range(0, ROW_COUNT, step), *range(ROW_COUNT, ROW_COUNT + 4)})
    header = {"update": "k,v", "delete": "k"}.get(mode, "k,v,note")
    rows = [(k, k + 100_000, "bad")[: header.count(",") + 1] for k in keys]
    load_csv(source, table, header, rows, f"--label={table}", f"--mode={mode}", *list_policy_options(source, policy))
    loaded_rows = scan_rows(source, table)
    execute_sql(source, f"INSERT INTO {table} VALUES (1, -1), (-5, -5) ON CONFLICT (k) DO UPDATE SET v = excluded.v")
    load_csv(source, table, "k,v,note", [(2, -2, "")], *list_policy_options(source, "keep-newer"))
    later_rows = {1: -1, 2: -2, -5: -5}
    wait_for_collection(source)
    assert scan_rows(source, table, "sidedb.snapshot_before_load", table) == earlier_rows
    with source.connect_scan(options=f"-c sidedb.snapshot_before_load={table}") as connection:
        # The hold keeps no history of the index, which the row executor would otherwise use.
        assert connection.execute(f"SELECT k FROM {table} WHERE v = 3 LIMIT (SELECT 9)").fetchall() == [(3,)]

    result = run_json_command(source, "loads revert", table, "--dry-run", "--list-kept")
    assert (result["state"], [kept["key"] for kept in result["kept_keys"]]) == ("validated", ["(k)=(1)", "(k)=(2)"])
    assert_rows_equal(source, table, loaded_rows | later_rows)  # also fills the primary's cache
    result = run_json_command(source, "loads revert", table)
    assert result["state"] == "reverted"
    assert_rows_equal(source, table, earlier_rows | later_rows)
    assert run_json_command(source, "loads revert", table) == {**result, "state": "already_reverted"}
    [load] = run_json_command(source, "loads list", table)
    assert (load["mode"], load["revert"]) == (mode, "reverted")

    source.run_command("loads revert", result["label"])
    assert_rows_equal(source, table, loaded_rows | later_rows)


def test_corrected_extract_follows_a_revert(source, table):
    options = ["--on-conflict=keep-newer", f"--since={source.get_status()['commit_lsn']}"]
    expected_rows = scan_rows(source, table)
    load_csv(source, table, "k,v,note", [(1, -1, ""), (2, -2, ""), (3, -3, "")], "--label=extract", *options)
    load_csv(source, table, "k,v,note", [(2, 22, "")], *options)
    source.run_command("loads revert", "extract")
    load_csv(source, table, "k,v,note", [(3, 33, "")], *options)
    assert_rows_equal(source, table, expected_rows | {2: 22, 3: 33})


def test_revert_is_atomic_and_checks_constraints(source):
    execute_sql(
        source,
        "CREATE TABLE parents (id int PRIMARY KEY, name text UNIQUE); INSERT INTO parents VALUES (1, 'a');"
        "CREATE TABLE children (parent int REFERENCES parents); INSERT INTO children VALUES (1)",
    )
    (source.directory / "parents.csv").write_text("id,name\n1,b\n2,c\n")
    (source.directory / "children.csv").write_text("parent\n1\n2\n")
    inputs = [f"--input={name}={source.directory / name}.csv" for name in ("parents", "children")]
    source.run_command("load", "--label=family", "--on-conflict=replace", *inputs)

    execute_sql(source, "INSERT INTO parents VALUES (3, 'a')")
    assert "parents_name_key" in run_failing_revert(source, "family")
    execute_sql(source, "DELETE FROM parents WHERE id = 3; INSERT INTO children VALUES (2)")
    assert "children_parent_fkey" in run_failing_revert(source, "family")
    assert query_rows(source, "SELECT count(*) FROM children") == [(4,)]
    execute_sql(source, "DELETE FROM children WHERE parent = 2; ALTER TABLE parents ADD rank int DEFAULT 5")
    source.run_command("loads revert", "family")
    assert query_rows(source, "TABLE parents") == [(1, "a", 5)]
    assert query_rows(source, "TABLE children") == [(1,)]


def test_revert_checks_a_check_constraint_that_is_newer_than_the_load(source):
    label = "guarded"
    execute_sql(
        source,
        "CREATE TABLE guarded (k int PRIMARY KEY, v int); INSERT INTO guarded VALUES (1, -1), (2, 2)",
    )
    load_csv(source, "guarded", "k,v", [(1, 10), (2, 20), (3, 30)], f"--label={label}", "--on-conflict=replace")
    execute_sql(source, "ALTER TABLE guarded ADD CONSTRAINT is_positive CHECK (v > 0)")
    assert "is_positive" in run_failing_revert(source, label)
    execute_sql(source, "UPDATE guarded SET v = 11 WHERE k = 1")
    source.run_command("loads revert", label)
    assert query_rows(source, "TABLE guarded") == [(1, 11), (2, 2)]


def test_revert_restores_a_row_that_an_unchanged_table_has_admitted(source):
    execute_sql(
        source,
        "CREATE TABLE unchecked (k int PRIMARY KEY); INSERT INTO unchecked VALUES (-1);"
        "ALTER TABLE unchecked ADD CHECK (k > 0) NOT VALID",
    )
    load_csv(source, "unchecked", "k", [(-1,)], "--label=unchecked", "--mode=delete")
    source.run_command("loads revert", "unchecked")
    assert query_rows(source, "TABLE unchecked") == [(-1,)]


@mark_known_bug("any DDL makes a revert evaluate the older checks too")
def test_revert_ignores_an_older_check_after_unrelated_ddl(source):
    execute_sql(
        source,
        "CREATE TABLE indexed (k int PRIMARY KEY, v int); INSERT INTO indexed VALUES (-1);"
        "ALTER TABLE indexed ADD CHECK (k > 0) NOT VALID",
    )
    load_csv(source, "indexed", "k", [(-1,)], "--label=indexed", "--mode=delete")
    execute_sql(source, "CREATE INDEX ON indexed (v)")
    check_exit_code(source.run_command("loads revert", "indexed", check=False), "indexed_k_check")
    assert query_rows(source, "SELECT k FROM indexed") == [(-1,)]


def test_reference_that_commits_during_a_revert_stops_it(source):
    execute_sql(source, "CREATE TABLE ports (id int PRIMARY KEY); CREATE TABLE ships (port int REFERENCES ports)")
    load_csv(source, "ports", "id", [(1,), (2,)], "--label=ports")
    with source.connect_primary(autocommit=False) as connection, ThreadPoolExecutor() as executor:
        connection.execute("INSERT INTO ships VALUES (1)")
        revert = executor.submit(run_failing_revert, source, "ports")
        wait_until(lambda: has_sealed_revert(source, "ports"), "the revert is sealed")
        time.sleep(0.5)
        connection.commit()
        assert "ships_port_fkey" in revert.result()
    assert query_rows(source, "SELECT count(*) FROM ports") == [(2,)]


def test_revert_after_a_restart_loses_no_concurrent_write(source, table):
    load_csv(
        source, table, "k,v,note", [(k, -1, "") for k in range(ROW_COUNT)], "--label=busy", "--on-conflict=replace"
    )
    wait_for_collection(source)
    source.stop()
    source.start()
    expected_rows = {k: k for k in range(ROW_COUNT)}
    is_stopped = threading.Event()

    def update_rows():
        with source.connect_primary() as connection:
            for key in range(ROW_COUNT):
                if is_stopped.wait(0.001):
                    return
                connection.execute(f"UPDATE {table} SET v = -2 WHERE k = {key}")
                expected_rows[key] = -2

    with ThreadPoolExecutor() as executor:
        updates = executor.submit(update_rows)
        source.run_command("loads revert", "busy")
        is_stopped.set()
        updates.result()
    assert_rows_equal(source, table, expected_rows)


@pytest.mark.parametrize("node", ["primary-1", "page-1", "loader-1"])
def test_sealed_revert_survives_a_failure(source, table, node):
    rows = [(k, -1, "") for k in range(ROW_COUNT + 2)]
    load_csv(source, table, "k,v,note", rows, f"--label={table}", "--on-conflict=replace")
    with contextlib.closing(source.connect_primary(autocommit=False)) as connection, ThreadPoolExecutor() as executor:
        connection.execute(f"SELECT 1 FROM {table} WHERE k = 1 FOR UPDATE")  # delays the publish
        revert = executor.submit(run_json_command, source, "loads revert", table)
        wait_until(lambda: has_sealed_revert(source, table), "the revert is sealed")
        execute_sql(source, f"UPDATE {table} SET v = -2 WHERE k IN (2, {ROW_COUNT})")
        source.kill_node(node)
        source.start_node(node)
        connection.close()
        assert revert.result()["state"] == "reverted"
    assert_rows_equal(source, table, {k: k for k in range(ROW_COUNT)} | {2: -2, ROW_COUNT: -2})


def test_load_at_the_same_position_aborts_an_open_revert(source, table):
    options = ["--on-conflict=keep-newer", f"--since={source.get_status()['commit_lsn']}"]
    load_csv(source, table, "k,v,note", [(1, -1, ""), (2, -2, "")], f"--label={table}", *options)
    with source.connect_primary(autocommit=False) as connection, ThreadPoolExecutor() as executor:
        connection.execute(f"SELECT 1 FROM {table} WHERE k = 1 FOR UPDATE")
        revert = executor.submit(source.run_command, "loads revert", table, check=False)
        wait_until(lambda: has_sealed_revert(source, table), "the revert is sealed")
        load_csv(source, table, "k,v,note", [(2, 22, "")], *options)
        connection.commit()
        assert revert.result().returncode == 75
    source.run_command("loads revert", table)
    assert_rows_equal(source, table, {k: k for k in range(ROW_COUNT)} | {2: 22})


def test_holds_of_loads_are_bounded(source, table):
    for index in range(17):
        load_csv(source, table, "k,v,note", [(-1 - index, 0, "")], f"--label=small-{index}")
    states = [load["revert"] for load in run_json_command(source, "loads list") if load["tables"] == [table]]
    assert states == ["possible"] + ["impossible"] * 2 + ["possible"] * 15
    assert "too_many_loads" in run_failing_revert(source, "small-0")
    execute_sql(source, f"TRUNCATE {table}")
    assert "table_replaced" in run_failing_revert(source, "small-16")
    assert "No load has been published" in run_failing_revert(source, "unknown")
    with pytest.raises(psycopg.Error) as failure:
        scan_rows(source, table, "sidedb.snapshot_before_load", "small-16")
    assert failure.value.sqlstate == "72000"


def test_budget_keeps_the_latest_refresh_and_frees_the_earlier_rows(create_cluster):
    cluster = create_cluster(
        *SMALL_CLUSTER, settings=[*SHORT_HISTORY[:3], "minimum_shard_bytes=268435456", "load_revert_seconds=86400"]
    )
    execute_sql(cluster, "CREATE TABLE blobs (k int PRIMARY KEY, v int, value bytea)")
    row_count, value_bytes = 2000, 50_000  # incompressible, so that two refreshes exceed the minimum budget

    def load_blobs(generation, keys):
        rows = [(k, generation, "\\x" + random.Random(k * 10 + generation).randbytes(value_bytes).hex()) for k in keys]
        load_csv(cluster, "blobs", "k,v,value", rows, f"--label=blobs-{generation}", "--on-conflict=replace")

    def has_only_the_latest_refresh():
        states = [load["revert"] for load in run_json_command(cluster, "loads list")]
        stored_bytes = cluster.get_node("page-1")["metrics"]["stored_bytes"]
        return states == ["impossible"] * 3 + ["possible"] and stored_bytes < 1.3 * row_count * value_bytes

    load_blobs(0, range(row_count))
    for generation in range(1, 4):
        load_blobs(generation, range(generation, row_count, 5))
    wait_until(has_only_the_latest_refresh, "the earlier refreshes are merged")
    assert "over_budget" in run_failing_revert(cluster, "blobs-2")
    cluster.run_command("loads revert", "blobs-3")
    assert scan_rows(cluster, "blobs") == {k: k % 5 if k % 5 < 3 else 0 for k in range(row_count)}


def test_window_keeps_every_time_of_its_table(source, table):
    def record_state(statement):
        execute_sql(source, statement)
        timestamp = query_rows(source, "SELECT clock_timestamp()::text")[0][0]
        return timestamp, scan_rows(source, table)

    source.run_command("holds create", "long", f"--table={table}", "--window=1h")
    states = [record_state(f"UPDATE {table} SET v = {value} WHERE k < 100") for value in range(3)]
    states += [record_state(f"TRUNCATE {table}; INSERT INTO {table} VALUES (1, 1)")]
    states += [record_state(f"UPDATE {table} SET v = {value}") for value in range(2, 4)]
    wait_for_collection(source)
    source.stop()
    source.start()
    for timestamp, rows in states:
        assert scan_rows(source, table, "sidedb.snapshot_time", timestamp) == rows
    for timestamp, sqlstate in [("2001-01-01", "72000"), ("2100-01-01", "22023"), ("noon", "22007")]:
        with pytest.raises(psycopg.Error) as failure:
            scan_rows(source, table, "sidedb.snapshot_time", timestamp)
        assert failure.value.sqlstate == sqlstate
    source.run_command("holds release", "long")
    assert "at most 48 hours" in source.run_command("holds create", "longer", "--window=3d", check=False).stderr

    lsn = run_json_command(source, "holds create", "short", f"--table={table}", "--window=1s")["lsn"]

    def has_window_moved():
        execute_sql(source, "INSERT INTO ticks VALUES (1)")
        return (
            next(hold for hold in run_json_command(source, "holds list")["holds"] if hold["name"] == "short")["lsn"]
            > lsn
        )

    wait_until(has_window_moved, "the window has moved")
