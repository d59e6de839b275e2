"""Reverts of loads that other loads have followed, and scans at a time whose position is not known exactly."""

import contextlib
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.backups import SMALL_CLUSTER, execute_sql, load_csv, query_rows, read_current_lsn, run_json_command
from support.cluster import run_cluster, wait_until

RETRYABLE_EXIT_CODE = 75
MODES = ["upsert", "update", "delete", "replace-table"]


@pytest.fixture(scope="module")
def source(tmp_path_factory):
    settings = ["load_revert_seconds=86400", "log_file_bytes=65536", "flush_interval_ms=200"]
    with run_cluster(tmp_path_factory.mktemp("revert"), *SMALL_CLUSTER, settings=settings) as cluster:
        yield cluster


@pytest.fixture
def table(source, request):
    name = "t_" + "".join(filter(str.isalnum, request.node.name))[-40:].lower()
    execute_sql(source, f"CREATE TABLE {name} (k int PRIMARY KEY, v int); CREATE INDEX ON {name} (v)")
    execute_sql(source, f"INSERT INTO {name} VALUES (1, 0), (2, 0), (3, 0)")
    return name


def load_keys(cluster, table, number, mode, keys, policy="replace"):
    """Returns the load's label. number is the value of its rows."""
    header, rows = ("k", [(key,) for key in keys]) if mode == "delete" else ("k,v", [(key, number) for key in keys])
    options = [f"--label={table}-{number}", f"--mode={mode}", f"--on-conflict={policy}"]
    if policy == "keep-newer":
        options.append(f"--since={read_current_lsn(cluster)}")
    load_csv(cluster, table, header, rows, *options)
    return f"{table}-{number}"


def assert_rows_equal(cluster, table, expected_rows):
    with cluster.connect_scan() as connection:
        assert dict(connection.execute(f"SELECT k, v FROM {table}").fetchall()) == expected_rows
    rows = [row for key in range(1, 6) for row in query_rows(cluster, f"SELECT k, v FROM {table} WHERE k = {key}")]
    assert dict(rows) == expected_rows


@contextlib.contextmanager
def delay_revert(cluster, table, label, deleted_key):
    """Yields the future result of a revert that is sealed, and cannot publish before the block ends."""
    with ThreadPoolExecutor() as executor, contextlib.closing(cluster.connect_primary(autocommit=False)) as connection:
        connection.execute(f"INSERT INTO {table} VALUES ({deleted_key}, -1)")
        revert = executor.submit(cluster.run_command, "loads revert", label, check=False)
        wait_until(
            lambda: (
                [load["state"] for load in run_json_command(cluster, "loads list", f"revert:{label}")] == ["sealed"]
            ),
            "the revert is sealed",
        )
        yield revert


@pytest.mark.parametrize(
    ("mode", "keys", "expected_rows", "kept_keys"),
    [("replace-table", [4], {4: 2}, ["(k)=(1)", "(k)=(2)"]), ("delete", [2, 3], {1: 0}, ["(k)=(2)"])],
)
def test_absent_key_of_a_later_load_stays_deleted(source, table, mode, keys, expected_rows, kept_keys):
    label = load_keys(source, table, 1, "delete", [1, 2])
    load_keys(source, table, 2, mode, keys)
    result = run_json_command(source, "loads revert", label, "--list-kept")
    assert [kept["key"] for kept in result["kept_keys"]] == kept_keys
    assert_rows_equal(source, table, expected_rows)


@pytest.mark.parametrize(("mode", "policy"), [("update", "keep-newer"), ("delete", "replace")])
def test_absent_key_that_is_loaded_during_a_revert_stays_deleted(source, table, mode, policy):
    label = load_keys(source, table, 1, "delete", [1, 2])
    assert_rows_equal(source, table, {3: 0})  # also fills the primary's cache
    with delay_revert(source, table, label, 1) as revert:
        load_keys(source, table, 2, mode, [2], policy)
    assert revert.result().returncode == 0, revert.result().stderr
    assert_rows_equal(source, table, {1: 0, 3: 0})


def test_replaced_table_aborts_an_open_revert(source, table):
    # A lock in the replaced table would delay the replacement too.
    execute_sql(source, "CREATE TABLE locked (k int PRIMARY KEY, v int); INSERT INTO locked VALUES (1, 0)")
    path = source.directory / "keys.csv"
    path.write_text("k\n1\n")
    source.run_command("load", "--label=both", "--mode=delete", f"--input={table}={path}", f"--input=locked={path}")
    with delay_revert(source, "locked", "both", 1) as revert:
        load_keys(source, table, 2, "replace-table", [4])
    assert revert.result().returncode == RETRYABLE_EXIT_CODE, revert.result().stderr
    assert_rows_equal(source, table, {4: 2})


def test_reverted_replacement_keeps_no_absent_key(source, table):
    label = load_keys(source, table, 1, "delete", [1])
    source.run_command("loads revert", load_keys(source, table, 2, "replace-table", [4]))
    source.run_command("loads revert", label)
    assert_rows_equal(source, table, {1: 0, 2: 0, 3: 0})


@pytest.mark.parametrize("mode", ["upsert", "delete"])
def test_revert_is_refused_while_a_later_revert_has_restored_its_values(source, table, mode):
    label = load_keys(source, table, 1, mode, [1, 2])
    later_label = load_keys(source, table, 2, "upsert", [1, 3])
    execute_sql(source, f"ALTER TABLE {table} ADD note int DEFAULT 5")
    source.run_command("loads revert", later_label)
    result = source.run_command("loads revert", label, check=False)
    assert (result.returncode, "key (k)=(1)" in result.stderr) == (1, True), result.stderr
    execute_sql(source, f"INSERT INTO {table} VALUES (1, 9) ON CONFLICT (k) DO UPDATE SET v = 9")
    source.run_command("loads revert", label)
    assert_rows_equal(source, table, {1: 9, 2: 0, 3: 0})


@pytest.mark.parametrize("first_mode", MODES)
def test_reverts_in_the_order_of_their_loads_restore_the_first_rows(source, table, first_mode):
    for index, later_modes in enumerate(
        [*zip(MODES, MODES[1:] + MODES[:1], strict=True), ["replace-table"], ["delete"]]
    ):
        loads = zip([first_mode, *later_modes], [[1, 2, 4], [1, 5], [1, 2, 3]], strict=False)
        labels = [load_keys(source, table, 10 * index + number, *load) for number, load in enumerate(loads, start=1)]
        for label in labels:
            source.run_command("loads revert", label)
        assert_rows_equal(source, table, {1: 0, 2: 0, 3: 0})


def test_hint_of_a_refused_revert_restores_the_first_rows(source, table):
    label, later_label = (load_keys(source, table, number, "upsert", [1, 1 + number]) for number in (1, 2))
    source.run_command("loads revert", later_label)
    assert "Revert the later revert" in source.run_command("loads revert", label, check=False).stderr
    for next_label in (f"revert:{later_label}", label, f"revert:revert:{later_label}"):
        source.run_command("loads revert", next_label)
    assert_rows_equal(source, table, {1: 0, 2: 0, 3: 0})


@pytest.mark.parametrize(("mode", "keys"), [("upsert", [1, 2]), ("delete", [1, 2]), ("replace-table", [2, 3])])
def test_revert_is_refused_if_it_needs_the_released_hold_of_a_reverted_load(source, table, mode, keys):
    label = load_keys(source, table, 1, mode, keys)
    overlapping_label, disjoint_label = (
        load_keys(source, table, 2, "upsert", [1]),
        load_keys(source, table, 3, "upsert", [4]),
    )
    source.run_command("loads revert", label)
    later_label = load_keys(source, table, 4, "upsert", [2])
    source.run_command("holds release", f"sidedb:load:{label}")
    assert "would bring back rows" in source.run_command("loads revert", overlapping_label, check=False).stderr
    source.run_command("loads revert", later_label)
    is_refused = source.run_command("loads revert", disjoint_label, check=False).returncode == 1
    assert is_refused == (mode == "replace-table")
    assert_rows_equal(source, table, {1: 2, 2: 0, 3: 0} | ({4: 3} if is_refused else {}))


def test_revert_aborts_an_open_revert_of_a_later_load(source, table):
    label = load_keys(source, table, 1, "upsert", [1])
    execute_sql(source, "CREATE TABLE delayed (k int PRIMARY KEY, v int); INSERT INTO delayed VALUES (1, 0)")
    path = source.directory / "keys.csv"
    path.write_text("k\n1\n")
    source.run_command("load", "--label=later", "--mode=delete", f"--input={table}={path}", f"--input=delayed={path}")
    with delay_revert(source, "delayed", "later", 1) as revert:
        source.run_command("loads revert", label)
    assert revert.result().returncode == RETRYABLE_EXIT_CODE, revert.result().stderr
    source.run_command("loads revert", "later")
    assert_rows_equal(source, table, {1: 0, 2: 0, 3: 0})


def test_scan_at_an_ambiguous_time_is_refused(source, table):
    execute_sql(source, "CREATE TABLE traffic (payload text)")
    source.run_command("holds create", "history", f"--table={table}", "--window=1h")
    timestamps = []

    def has_commits_in_one_second():
        timestamps.clear()
        for _ in range(3):
            execute_sql(source, f"UPDATE {table} SET v = v + 1 WHERE k = 1")
            timestamps.append(query_rows(source, "SELECT clock_timestamp()")[0][0])
        return len({timestamp.replace(microsecond=0) for timestamp in timestamps}) == 1

    wait_until(has_commits_in_one_second, "a second has several commits")
    lsn = read_current_lsn(source)

    def is_log_truncated():
        execute_sql(source, "INSERT INTO traffic VALUES (repeat('x', 20000))")
        return all(node["metrics"]["start_lsn"] > lsn for node in source.list_nodes("log_node"))

    wait_until(is_log_truncated, f"the log is truncated beyond {lsn}")
    source.stop()
    source.start()
    with source.connect_scan() as connection, pytest.raises(psycopg.errors.InvalidParameterValue, match="whole second"):
        connection.execute(f"SET sidedb.snapshot_time = '{timestamps[1]}'")
        connection.execute(f"SELECT v FROM {table}")
