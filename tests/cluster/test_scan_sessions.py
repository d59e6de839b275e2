"""Snapshots, streaming, cancellation and the read-only guarantee of the scan endpoint."""

import concurrent.futures
import re

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until
from support.protocol import build_execute_message, build_portal_messages, exchange_messages, list_integers
from support.sql_results import run_simple_query

ENDLESS_QUERY = "SELECT count(*) FROM generate_series(1, 1000000000000) i WHERE i % 7 = 9"


def fetch_value(connection, query, *parameters):
    return connection.execute(query, parameters or None).fetchone()[0]


def sum_metric(cluster, name):
    return sum(node["metrics"][name] for node in cluster.list_nodes("scan_worker"))


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE counters (id int PRIMARY KEY, value int)")
        connection.execute("CREATE SEQUENCE IF NOT EXISTS counter_sequence")
        connection.execute("INSERT INTO counters VALUES (1, 0)")
        yield connection
        connection.execute("DROP TABLE IF EXISTS counters")


@pytest.fixture
def scan(cluster):
    with cluster.connect_scan() as connection:
        yield connection


def test_statement_sees_every_acknowledged_commit(primary, scan):
    for value in range(1, 101):
        primary.execute("UPDATE counters SET value = %s WHERE id = 1", [value])
        assert fetch_value(scan, "SELECT value FROM counters WHERE id = %s", 1) == value


@pytest.mark.parametrize(("isolation", "expected"), [("READ COMMITTED", 1), ("REPEATABLE READ", 0)])
def test_transaction_isolation(primary, scan, isolation, expected):
    scan.execute(f"BEGIN ISOLATION LEVEL {isolation}")
    first_lsn = fetch_value(scan, "SELECT sidedb_snapshot_lsn()")
    primary.execute("UPDATE counters SET value = 1 WHERE id = 1")
    assert fetch_value(scan, "SELECT value FROM counters") == expected
    assert (fetch_value(scan, "SELECT sidedb_snapshot_lsn()") > first_lsn) == bool(expected)
    scan.execute("COMMIT")
    assert fetch_value(scan, "SELECT value FROM counters") == 1


def test_snapshot_outlives_its_table(primary, scan):
    scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    primary.execute("DROP TABLE counters")
    assert fetch_value(scan, "SELECT count(*) FROM counters") == 1
    scan.execute("COMMIT")
    with pytest.raises(errors.UndefinedTable):
        scan.execute("SELECT count(*) FROM counters")


def test_explicit_position(cluster, primary, scan):
    with cluster.connect_scan() as holder:
        holder.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        lsn = fetch_value(holder, "SELECT sidedb_snapshot_lsn()")
        primary.execute("UPDATE counters SET value = 1 WHERE id = 1")
        scan.execute(f"SET sidedb.snapshot_lsn = {lsn}")
        assert scan.execute("SELECT value, sidedb_snapshot_lsn() FROM counters").fetchone() == (0, lsn)
    with cluster.connect_scan() as other_session:
        assert fetch_value(other_session, "SELECT value FROM counters") == 1
    scan.execute("RESET sidedb.snapshot_lsn")
    assert fetch_value(scan, "SELECT value FROM counters") == 1


def test_future_position_waits(primary, scan):
    lsn = fetch_value(primary, "SELECT sidedb_current_lsn()") + 20_000
    scan.execute(f"SET sidedb.snapshot_lsn = {lsn}; SET statement_timeout = 100")
    with pytest.raises(errors.QueryCanceled):
        scan.execute("SELECT 1")
    scan.execute("RESET statement_timeout")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(fetch_value, scan, "SELECT sidedb_snapshot_lsn()")
        while fetch_value(primary, "SELECT sidedb_current_lsn()") < lsn:
            primary.execute("UPDATE counters SET value = value + 1 WHERE id = 1")
        assert result.result() == lsn


def test_prepared_statement_follows_the_schema(primary, scan):
    query = "SELECT * FROM counters"
    assert scan.execute(query, prepare=True).fetchall() == [(1, 0)]
    primary.execute("DROP TABLE counters; CREATE TABLE counters (id int PRIMARY KEY, value int)")
    assert scan.execute(query, prepare=True).fetchall() == []
    primary.execute("DROP TABLE counters; CREATE TABLE counters (id int PRIMARY KEY, value text)")
    with pytest.raises(errors.FeatureNotSupported, match="must not change result type"):
        scan.execute(query, prepare=True)


def test_rows_stream_before_the_query_ends(scan):
    rows = scan.cursor().stream("SELECT i FROM generate_series(1, 1000000000000) i")
    assert len({next(rows) for _ in range(100_000)}) == 100_000
    rows.close()
    assert fetch_value(scan, "SELECT 1") == 1


def test_portal_is_fetched_in_parts(scan):
    query = "SELECT i FROM generate_series(1, 5000) i ORDER BY i"
    replies = exchange_messages(scan, *build_portal_messages("", query), *[build_execute_message("", 2100)] * 3)
    assert b"".join(kind for kind, _ in replies) == b"12" + (b"D" * 2100 + b"s") * 2 + b"D" * 800 + b"C"
    assert list_integers(replies) == list(range(1, 5001))


def test_cancel_request_ends_the_query(cluster, scan):
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(scan.execute, ENDLESS_QUERY)
        wait_until(lambda: scan.cancel() or result.done(), "the query is canceled")
        assert isinstance(result.exception(), errors.QueryCanceled)
    assert fetch_value(scan, "SELECT 1") == 1
    wait_until(lambda: sum_metric(cluster, "active_queries") == 0, "no query is active")


def test_disconnect_ends_the_query(cluster):
    connection = cluster.connect_scan()
    connection.pgconn.send_query(ENDLESS_QUERY.encode())
    wait_until(lambda: sum_metric(cluster, "active_queries") > 0, "the query is active")
    connection.close()
    wait_until(lambda: sum_metric(cluster, "active_queries") == 0, "no query is active")


def test_disconnect_during_an_export_ends_the_query(cluster, scan):
    """The worker is then both sending rows and fetching the next ones."""
    connection = cluster.connect_scan()
    connection.pgconn.send_query(b"COPY (SELECT i, repeat('x', 100) FROM generate_series(1, 1e12::bigint) i) TO STDOUT")
    assert connection.pgconn.get_result().status == psycopg.pq.ExecStatus.COPY_OUT
    for _ in range(100_000):
        assert connection.pgconn.get_copy_data(0)[0] > 0
    connection.close()
    wait_until(lambda: sum_metric(cluster, "active_queries") == 0, "no query is active")
    assert fetch_value(scan, "SELECT 1") == 1


def test_query_beyond_the_memory_limit_fails_alone(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=["scan_worker.memory_bytes=100000000"])
    rows = "SELECT i || ' is followed by enough text to exceed the memory limit' AS text FROM generate_series(1, {}) i"
    with cluster.connect_scan() as scan, cluster.connect_scan() as other_session:
        suspended_rows = other_session.cursor().stream(rows.format(1_000_000))
        next(suspended_rows)
        with pytest.raises(errors.OutOfMemory) as error:
            scan.execute(f"SELECT cardinality(array_agg(text)) FROM ({rows.format(3_000_000)}) t")
        assert "memory_bytes" in error.value.diag.message_hint
        assert sum(1 for _ in suspended_rows) == 999_999
        # A grouping and a sort of the same rows spill.
        distinct_rows = f"SELECT DISTINCT * FROM ({rows.format(3_000_000)}) t"
        assert fetch_value(scan, f"SELECT count(*) FROM ({distinct_rows}) t") == 3_000_000
        numbered_rows = f"SELECT row_number() OVER (ORDER BY text) AS n FROM ({rows.format(3_000_000)}) t"
        assert fetch_value(scan, f"SELECT max(n) FROM ({numbered_rows}) t") == 3_000_000


def test_failed_block_refuses_queries(scan):
    scan.execute("BEGIN")
    with pytest.raises(errors.DivisionByZero):
        scan.execute("SELECT 1 / 0")
    with pytest.raises(errors.InFailedSqlTransaction):
        scan.execute("SELECT 1")
    scan.execute("ROLLBACK")
    assert fetch_value(scan, "SELECT 1") == 1


def test_explain_shows_pushed_filter(primary, scan):
    for options in ("", "ANALYZE"):
        plan = "\n".join(line for (line,) in scan.execute(f"EXPLAIN {options} SELECT id FROM counters WHERE value > 5"))
        assert "counters" in plan
        assert re.search(r"value#\d+>5", plan)


def test_metrics_count_scans(cluster, primary, scan):
    names = ("completed_queries", "scanned_rows", "received_bytes")
    before = {name: sum_metric(cluster, name) for name in names}
    scan.execute("SELECT * FROM counters")
    increase = {name: sum_metric(cluster, name) - before[name] for name in names}
    assert (increase["completed_queries"], increase["scanned_rows"]) == (1, 1)
    assert increase["received_bytes"] > 0
    assert sum_metric(cluster, "connections") >= 1


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO counters VALUES (2, 2)",
        "UPDATE counters SET value = 1",
        "CREATE VIEW counters AS SELECT 1",
        "DROP TABLE counters",
        "SELECT * INTO copied FROM counters",
        "SELECT * FROM counters FOR UPDATE",
        "WITH deleted AS (DELETE FROM counters RETURNING id) SELECT * FROM deleted",
        "EXPLAIN ANALYZE DELETE FROM counters",
        "SELECT nextval('counter_sequence')",
        "SELECT nextval('counter_sequence') FROM pg_class",
        "SELECT setval('counter_sequence', 5) FROM pg_class",
        "SET default_transaction_read_only = off; BEGIN READ WRITE; DELETE FROM counters",
    ],
)
def test_write_is_refused(primary, scan, statement):
    with pytest.raises(errors.ReadOnlySqlTransaction) as error:
        scan.execute(statement)
    assert "primary" in error.value.diag.message_hint
    assert fetch_value(primary, "SELECT count(*) FROM counters WHERE value = 0") == 1


@pytest.mark.parametrize(
    ("startup_options", "statement"),
    [
        ("-c default_transaction_read_only=on", "RESET ALL"),
        ("", "SET default_transaction_read_only = on"),
        ("", "SET SESSION CHARACTERISTICS AS TRANSACTION READ ONLY"),
        ("", "SELECT set_config('default_transaction_read_only', 'on', false)"),
        ("", "BEGIN READ ONLY"),
    ],
)
def test_read_only_session_refuses_copy(cluster, primary, startup_options, statement):
    with cluster.connect_scan(options=startup_options) as scan:
        scan.execute(statement)
        with pytest.raises(errors.ReadOnlySqlTransaction), scan.cursor().copy("COPY counters FROM STDIN") as copy:
            copy.write_row((2, 0))
        scan.execute("ROLLBACK; SET default_transaction_read_only = off")
        with scan.cursor().copy("COPY counters FROM STDIN") as copy:
            copy.write_row((3, 0))
    assert primary.execute("SELECT id FROM counters ORDER BY id").fetchall() == [(1,), (3,)]


def test_driver_does_not_take_the_scan_endpoint_for_the_primary(cluster):
    cluster.connect_scan(target_session_attrs="read-only").close()
    with pytest.raises(psycopg.OperationalError, match="read-only"):
        cluster.connect_scan(target_session_attrs="read-write")


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("SELECT * FROM read_csv('{input}')", "42883"),
        ("SELECT * FROM read_text('{input}')", "42883"),
        ("SELECT * FROM glob('{input}')", "42883"),
        ('SELECT * FROM "{input}"', "42P01"),
        ("SELECT * FROM '{input}'", "42601"),
        ("SELECT * FROM query('SELECT 1')", "42883"),
        ("SELECT * FROM enable_logging()", "42883"),
        ("SELECT * FROM duckdb_settings()", "42883"),
        ("SELECT current_setting('temp_directory')", "42704"),
        ("COPY (SELECT 1) TO '{output}'", "0A000"),
        ("ATTACH '{output}'", "42601"),
        ("LOAD '{input}'", "0A000"),
        ("PRAGMA threads = 64", "42601"),
        ("SET enable_external_access = true", "42704"),
    ],
)
def test_files_and_engine_settings_are_unreachable(scan, tmp_path, statement, sqlstate):
    input_path = tmp_path / "input.csv"
    input_path.write_text("a\n1\n")
    with pytest.raises(psycopg.Error) as error:
        scan.execute(statement.format(input=input_path, output=tmp_path / "output"))
    assert error.value.sqlstate == sqlstate
    assert list(tmp_path.iterdir()) == [input_path]


def test_cursor_encodes_each_fetch_with_the_current_settings(scan):
    """Rows are encoded ahead of the client, but never beyond the end of a FETCH."""
    scan.execute("BEGIN; SET LOCAL TIME ZONE 'UTC'")
    scan.execute(
        "DECLARE times CURSOR FOR SELECT n, timestamptz '2020-01-01 00:00+00' FROM generate_series(1, 200000) n"
    )
    first_rows = run_simple_query(scan, "FETCH 100001 FROM times").rows
    scan.execute("SET LOCAL TIME ZONE 'Asia/Tokyo'")
    later_rows = run_simple_query(scan, "FETCH ALL FROM times").rows
    scan.execute("ROLLBACK")
    assert {time for _, time in first_rows} == {b"2020-01-01 00:00:00+00"}
    assert {time for _, time in later_rows} == {b"2020-01-01 09:00:00+09"}
    assert sorted(int(number) for number, _ in first_rows + later_rows) == list(range(1, 200001))


@pytest.mark.parametrize(
    "condition", ["true", "id > 0 OR id = (SELECT generate_series(1, 2))"], ids=["DuckDB", "retried"]
)
def test_prepared_statement_keeps_the_time_zone_of_its_literals(primary, scan, condition):
    scan.execute("SET TIME ZONE 'UTC'")
    scan.execute(f"PREPARE midnight AS SELECT timestamptz '2024-01-02'::text FROM counters WHERE {condition}")
    scan.execute("SET TIME ZONE 'Asia/Tokyo'")
    assert fetch_value(scan, "EXECUTE midnight") == "2024-01-02 09:00:00+09"
