"""`sidedb load --stage`, `sidedb loads publish`, and `sidedb.preview_load`."""

import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.backups import (
    SHORT_HISTORY,
    assert_states_are_restored,
    execute_sql,
    load_csv,
    query_rows,
    read_all_tables,
    run_json_command,
    wait_until_restorable,
)
from support.cluster import run_cluster, wait_until

ROW_COUNT = 50_000  # scan workers use no index of a smaller table
INITIAL_ROWS = {k: k for k in range(ROW_COUNT)}
CLUSTER_OPTIONS = ["--loaders=2", "--scan-workers=2", "--page-servers=3"]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    settings = [*SHORT_HISTORY, "load_lease_ms=3000", "force_distribution=1"]
    with run_cluster(tmp_path_factory.mktemp("staged"), *CLUSTER_OPTIONS, settings=settings) as cluster:
        yield cluster


def create_table(cluster, name):
    execute_sql(cluster, f"CREATE TABLE {name} (k int PRIMARY KEY, v int, note text); CREATE INDEX ON {name} (v)")
    load_csv(cluster, name, "k,v,note", [(k, k, hash((k, 0))) for k in range(ROW_COUNT)])
    return name


@pytest.fixture
def table(source, request):
    return create_table(source, "t_" + "".join(filter(str.isalnum, request.node.name))[-40:].lower())


def stage_rows(cluster, table, rows, *options):
    """Stages the dict rows under the table's name as the label, and returns the table's rows after a publish."""
    options = [f"--label={table}", "--stage", "--on-conflict=replace", *options]
    result = load_csv(cluster, table, "k,v,note", [(k, v, "") for k, v in rows.items()], *options)
    assert result == {"label": table, "state": "staged", "rows": len(rows), "lsn": None}
    return INITIAL_ROWS | rows


def scan_rows(cluster, table, preview_label=""):
    with cluster.connect_scan(options=f"-c sidedb.preview_load={preview_label}") as connection:
        return dict(connection.execute(f"SELECT k, v FROM {table}").fetchall())


def get_load_states(cluster, label):
    return [load["state"] for load in run_json_command(cluster, "loads list", label)]


def run_failing_command(cluster, subcommand, *arguments):
    result = cluster.run_command(subcommand, *arguments, check=False)
    assert result.returncode == 1, result.stderr
    return result.stderr


@pytest.mark.parametrize(
    ("mode", "policy"),
    [
        ("upsert", "replace"),
        ("upsert", "keep-newer"),
        ("update", "replace"),
        ("update", "keep-newer"),
        ("delete", "replace"),
        ("delete", "keep-newer"),
        ("replace-table", "replace"),
    ],
)
def test_preview_equals_the_later_publish(source, table, mode, policy):
    loaded_rows = {k: k + 100_000 for k in [*range(0, ROW_COUNT, 2), ROW_COUNT + 2]}
    options = [f"--label={table}", "--stage", f"--mode={mode}", f"--on-conflict={policy}"]
    options += [f"--since={source.get_status()['commit_lsn']}"] if policy == "keep-newer" else []
    header = {"update": "k,v", "delete": "k"}.get(mode, "k,v,note")
    rows = [(k, v, "")[: header.count(",") + 1] for k, v in loaded_rows.items()]
    assert load_csv(source, table, header, rows, *options)["state"] == "staged"
    execute_sql(source, f"UPDATE {table} SET v = -k WHERE k IN (2, 3)")
    current_rows = INITIAL_ROWS | {2: -2, 3: -3}
    expected_rows = {
        "upsert": current_rows | loaded_rows,
        "update": {k: loaded_rows.get(k, v) for k, v in current_rows.items()},
        "delete": {k: v for k, v in current_rows.items() if k not in loaded_rows},
        "replace-table": loaded_rows,
    }[mode] | ({2: -2} if policy == "keep-newer" else {})

    def assert_searches_equal(connection, rows):
        for value in (4, 5, -2, 100_002, 100_004):
            keys = connection.execute(f"SELECT k FROM {table} WHERE v = {value}").fetchall()
            assert keys == [(k,) for k, v in rows.items() if v == value]
        # A LIMIT that is not constant selects the row executor.
        query = f"SELECT k, v FROM {table} WHERE k < 6 LIMIT (SELECT 9)"
        assert dict(connection.execute(query).fetchall()) == {k: v for k, v in rows.items() if k < 6}

    def count_index_scans():
        return sum(node["metrics"]["index_scans"] for node in source.list_nodes("scan_worker"))

    for _ in range(2):  # the second round reads the caches of the first
        assert scan_rows(source, table, table) == expected_rows
        assert scan_rows(source, table) == current_rows
    earlier_count = count_index_scans()
    with source.connect_scan(options=f"-c sidedb.preview_load={table}") as connection:
        assert_searches_equal(connection, expected_rows)
    assert count_index_scans() > earlier_count
    with source.connect_primary() as connection:
        assert_searches_equal(connection, current_rows)
        assert get_load_states(source, table) == ["staged"]
        result = run_json_command(source, "loads publish", table)
        assert (result["state"], result["rows"]) == ("published", len(loaded_rows))
        assert_searches_equal(connection, expected_rows)
    assert scan_rows(source, table) == expected_rows
    assert run_json_command(source, "loads publish", table) == {**result, "state": "already_published"}
    source.run_command("loads revert", table)
    assert scan_rows(source, table) == current_rows


def test_label_applies_once(source, table):
    rows = {1: -1}
    expected_rows = stage_rows(source, table, rows)
    stage_rows(source, table, rows)
    load = ["load", f"--table={table}", f"--label={table}", "--on-conflict=replace", source.directory / f"{table}.csv"]
    assert "belongs to a staged load" in run_failing_command(source, *load)
    load[-1].write_text("k,v,note\n1,-2,\n")
    assert "already staged from different input" in run_failing_command(source, *load, "--stage")
    assert "between 1 s and 5 days" in run_failing_command(source, *load, "--stage", "--stage-expires=6d")

    source.run_command("loads abort", table)
    assert "no staged load" in run_failing_command(source, "loads publish", table)
    assert scan_rows(source, table) == INITIAL_ROWS
    stage_rows(source, table, rows)
    with ThreadPoolExecutor() as executor:
        results = list(executor.map(lambda _: run_json_command(source, "loads publish", table), range(3)))
    assert sorted(result["state"] for result in results) == ["already_published", "already_published", "published"]
    assert source.run_command(*load, "--stage").stdout.startswith(f"{table} was already published")
    assert scan_rows(source, table) == expected_rows


def test_publish_repeats_the_checks_and_a_failure_keeps_the_load(source):
    execute_sql(
        source,
        "CREATE TABLE ports (id int PRIMARY KEY); INSERT INTO ports VALUES (1), (2);"
        "CREATE TABLE ships (id int PRIMARY KEY, name text UNIQUE, port int REFERENCES ports, low int, high int,"
        " CHECK (low < high))",
    )
    (source.directory / "ships.csv").write_text("id,port\n1,3\n")
    assert "ships_port_fkey" in run_failing_command(
        source, "load", "--table=ships", "--label=ships", "--stage", source.directory / "ships.csv"
    )
    assert get_load_states(source, "ships") == []

    def assert_publish_is_refused(label, statement, message, repair):
        execute_sql(source, statement)
        assert message in run_failing_command(source, "loads publish", label)
        assert get_load_states(source, label) == ["staged"]
        execute_sql(source, repair)

    load_csv(source, "ships", "id,name,port,low,high", [(1, "a", 1, 0, 9)], "--label=ships", "--stage")
    assert_publish_is_refused("ships", "INSERT INTO ships VALUES (1, 'b')", "already exists", "DELETE FROM ships")
    assert_publish_is_refused("ships", "INSERT INTO ships VALUES (2, 'a')", "ships_name_key", "DELETE FROM ships")
    assert_publish_is_refused("ships", "DELETE FROM ports WHERE id = 1", "_fkey", "INSERT INTO ports VALUES (1)")
    source.run_command("loads publish", "ships")
    load_csv(source, "ships", "id,port,low", [(1, 2, 5)], "--label=moves", "--mode=update", "--stage")
    assert_publish_is_refused("moves", "UPDATE ships SET high = 3", "ships_check", "UPDATE ships SET high = 6")
    assert_publish_is_refused("moves", "DELETE FROM ports WHERE id = 2", "_fkey", "INSERT INTO ports VALUES (2)")
    source.run_command("loads publish", "moves")
    assert query_rows(source, "TABLE ships") == [(1, "a", 2, 5, 6)]


@pytest.mark.parametrize("statement", ["ALTER TABLE {} ADD extra int", "CREATE INDEX ON {} (note)", None])
def test_schema_change_or_expiry_aborts_the_load(source, table, statement):
    stage_rows(source, table, {1: -1}, *([] if statement else ["--stage-expires=1s"]))
    if statement:
        execute_sql(source, statement.format(table))
    wait_until(lambda: get_load_states(source, table) == [], "the load is aborted")
    assert "no staged load" in run_failing_command(source, "loads publish", table)
    with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="no staged load has that label"):
        scan_rows(source, table, table)
    assert scan_rows(source, table) == INITIAL_ROWS


def test_preview_needs_privileges_and_never_changes_within_a_transaction(source, table):
    stage_rows(source, table, {1: -1})
    execute_sql(source, "CREATE ROLE reviewer LOGIN PASSWORD 'secret'")
    query = f"SELECT min(v) FROM {table}"
    with source.connect_scan(user="reviewer", password="secret") as connection:
        connection.execute(f"SET sidedb.preview_load = '{table}'")
        with pytest.raises(psycopg.errors.InsufficientPrivilege):
            connection.execute(query)
        execute_sql(source, f"GRANT SELECT ON {table} TO reviewer")
        connection.isolation_level = psycopg.IsolationLevel.REPEATABLE_READ
        for statement, error in [
            ("SET sidedb.snapshot_lsn = 1", psycopg.errors.InvalidParameterValue),
            ("SET sidedb.preview_load = ''", psycopg.errors.ActiveSqlTransaction),
        ]:
            with connection.transaction(force_rollback=True):
                assert connection.execute(query).fetchall() == [(-1,)]
                connection.execute(statement)
                with pytest.raises(error):
                    connection.execute(query)
        with connection.transaction(force_rollback=True):
            assert connection.execute(query).fetchall() == [(-1,)]
            source.run_command("loads abort", table)
            assert scan_rows(source, table) == INITIAL_ROWS  # page servers have now applied the abort
            with pytest.raises(psycopg.errors.ObjectNotInPrerequisiteState, match="published or aborted"):
                connection.execute(query)


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_interrupted_publish_leaves_the_load_staged(source, table, signal_number):
    expected_rows = stage_rows(source, table, {1: -1})
    with source.connect_primary(autocommit=False) as connection:
        connection.execute(f"SELECT 1 FROM {table} WHERE k = 1 FOR UPDATE")  # delays the publish
        with subprocess.Popen(source.build_command("loads publish", table)) as publish:
            wait_until(lambda: get_load_states(source, table) == ["sealed"], "the command drives the load")
            publish.send_signal(signal_number)
        wait_until(lambda: get_load_states(source, table) == ["staged"], "the load is staged again")
    assert scan_rows(source, table) == INITIAL_ROWS
    source.run_command("loads publish", table)
    assert scan_rows(source, table) == expected_rows


def test_load_survives_a_restart_and_lost_disks_and_is_archived(create_cluster, tmp_path):
    url = f"file://{tmp_path}/archive"
    cluster = create_cluster(*CLUSTER_OPTIONS, settings=SHORT_HISTORY)
    table = create_table(cluster, "items")
    expected_rows = stage_rows(cluster, table, {k: -k for k in range(0, ROW_COUNT + 9, 3)})
    cluster.run_command("backup start", "--to", url)
    states = [read_all_tables(cluster)]
    cluster.stop()
    cluster.start()
    controller_log = cluster.directory / "logs/controller-1.log"
    for name in ["page-1", "page-2", "page-3"]:
        cluster.kill_node(name)
        message = f"{name} has verified or fetched its files of staged load"
        earlier_count = controller_log.read_text().count(message)
        shutil.rmtree(cluster.directory / "data" / name)
        cluster.start_node(name)
        assert scan_rows(cluster, table, table) == expected_rows
        wait_until(lambda text=message, count=earlier_count: controller_log.read_text().count(text) > count, message)
    cluster.kill_node("primary-1")
    cluster.run_command("loads publish", table)
    assert scan_rows(cluster, table) == expected_rows
    states.append(read_all_tables(cluster))
    wait_until_restorable(cluster)
    assert_states_are_restored(tmp_path / "target", url, states)
