"""Cursors of the scan endpoint compute only what is fetched, and hold memory at their own session's expense."""

import contextlib
import itertools
import os
import random
import re
import select
import time
from pathlib import Path

import pytest
from psycopg import errors
from support.cluster import run_cluster, wait_until
from support.protocol import (
    build_execute_message,
    build_portal_messages,
    encode_messages,
    exchange_messages,
    list_integers,
)
from support.sanitizers import requires_own_allocator
from support.sql_results import run_simple_query

# While its result streams, it holds half of memory_bytes that cannot spill.
JOIN_QUERY = """SELECT a.padding, b.padding
    FROM (SELECT n, repeat('x', 1000) || n AS padding FROM generate_series(1, 60000) n) a
    JOIN (SELECT n, repeat('y', 1000) || n AS padding FROM generate_series(1, 60000) n) b USING (n)"""
GROUPING_QUERY = "SELECT count(*) FROM (SELECT DISTINCT repeat('z', 100) || n FROM generate_series(1, 600000) n) g"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--scan-workers=1") as started_cluster:
        with started_cluster.connect_primary() as primary:
            primary.execute("CREATE TABLE events (id int PRIMARY KEY, note text)")
            primary.execute("""CREATE ROLE alice; CREATE ROLE bob;
                CREATE VIEW tenant_events AS SELECT id, current_setting('app.tenant') AS tenant FROM events;
                GRANT SELECT ON tenant_events TO alice""")
        with started_cluster.connect_scan() as scan, scan.cursor().copy("COPY events FROM STDIN") as copy:
            generator = random.Random(1)
            copy.write("".join(f"{key}\t{generator.randbytes(200).hex()}\n" for key in range(1, 100_001)))
        yield started_cluster


@pytest.fixture
def scan(cluster):
    with cluster.connect_scan() as connection:
        yield connection


def count_active_queries(cluster):
    return cluster.get_node("scan-1")["metrics"]["active_queries"]


@pytest.mark.parametrize("is_held", [False, True])
def test_cursor_on_the_row_executor_streams(scan, is_held):
    query = """SELECT id, now(), repeat(note, 100), CASE WHEN id = 0 THEN (SELECT 10 / id FROM events WHERE id = 5) END
        FROM events ORDER BY id"""
    scan.execute(f"BEGIN; DECLARE export CURSOR {'WITH' if is_held else 'WITHOUT'} HOLD FOR {query}")
    (start_time,) = scan.execute("SELECT now()").fetchone()
    if is_held:
        scan.execute("COMMIT")
    for key in (1, 2001, 4001):
        assert scan.execute("FETCH 1 export").fetchone()[:2] == (key, start_time)
        scan.execute("MOVE 1999 export; SELECT count(*) FROM pg_class")


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("1", id="DuckDB"),
        pytest.param("clock_timestamp(), 1 / (4 - id)", id="row executor that must not compute ahead"),
        pytest.param("1 / (4 - id)", id="restart on the row executor"),
        pytest.param("current_setting('app.' || left('tenant', id + 5))", id="computed setting name"),
    ],
)
def test_held_cursor_keeps_the_settings_of_its_transaction(scan, expression):
    scan.execute(f"""BEGIN; SET LOCAL ROLE alice; SET LOCAL app.tenant = 'first'; SET LOCAL TIME ZONE 'Asia/Tokyo';
        SET LOCAL extra_float_digits = -13; SET LOCAL search_path = information_schema, public;
        DECLARE report CURSOR WITH HOLD FOR
            SELECT current_user, tenant, to_timestamp(id)::text, (id / 3::float8)::text, current_schema, {expression}
            FROM tenant_events WHERE id <= 4 ORDER BY id;
        MOVE 1 report; COMMIT""")
    scan.execute("SET ROLE bob; SET app.tenant = 'second'")
    expected_values = ("alice", "first", "1970-01-01 09:00:02+09", "0.67", "information_schema")
    assert scan.execute("FETCH 1 report").fetchone()[:5] == expected_values
    assert scan.execute("SELECT current_user, current_setting('app.tenant')").fetchone() == ("bob", "second")


def test_held_cursor_keeps_its_settings_after_a_nan(cluster, scan):
    with cluster.connect_primary() as primary:
        primary.execute("""CREATE TABLE prices AS SELECT n, repeat('x', 50) AS note,
            (CASE WHEN n = 90000 THEN 'NaN' ELSE 1.5 END)::numeric(10, 2) AS price FROM generate_series(1, 90000) n""")
    scan.execute("""BEGIN; SET LOCAL app.tenant = 'first';
        DECLARE report CURSOR WITH HOLD FOR SELECT current_setting('app.tenant'), price, note FROM prices; COMMIT""")
    scan.execute("SET app.tenant = 'second'; SET ROLE bob")
    assert [row[0] for row in scan.execute("FETCH ALL report")] == ["first"] * 90_000


def test_held_cursor_changes_settings_in_its_transaction(scan):
    scan.execute("DECLARE assignment CURSOR WITH HOLD FOR SELECT set_config('app.tenant', 'first', false)")
    assert scan.execute("SHOW app.tenant").fetchone() == ("first",)


@pytest.mark.parametrize(
    "expression",
    [
        pytest.param("clock_timestamp()", id="row executor"),
        pytest.param("1", id="DuckDB"),
    ],
)
def test_cursor_without_hold_uses_the_settings_of_each_fetch(scan, expression):
    scan.execute(f"""BEGIN; SET app.tenant = 'first';
        DECLARE report CURSOR FOR SELECT tenant, {expression} FROM tenant_events WHERE id <= 4;
        MOVE 1 report; SET app.tenant = 'second'""")
    assert scan.execute("FETCH 1 report").fetchone()[0] == "second"


@pytest.mark.parametrize("options", ["CURSOR", "SCROLL CURSOR", "CURSOR WITH HOLD"])
def test_cursors_follow_changed_settings_as_in_postgres(scan, postgres, options):
    changes = {
        "current_setting('app.tenant', true)": "SET app.tenant = 'second'",
        "current_setting('transaction_read_only')": "SET TRANSACTION READ ONLY",
        "to_timestamp(n)::text": "SET TIME ZONE 'Asia/Tokyo'",
        "extract(hour FROM to_timestamp(n))": "SET LOCAL TIME ZONE 'Asia/Tokyo'",
        "to_json(ROW(to_timestamp(n)))": "SET TIME ZONE 'Asia/Tokyo'",
        "(n / 7::float8)::text": "SET LOCAL extra_float_digits = -10",
        "current_schema": "SET search_path = information_schema",
        "current_user = 'alice'": "SET LOCAL ROLE alice",
        "current_user = 'alice' AND clock_timestamp() IS NOT NULL": "SET LOCAL ROLE alice",
    }
    with postgres.connect() as reference, contextlib.ExitStack() as stack:
        reference.execute("CREATE ROLE alice")
        stack.callback(reference.execute, "ROLLBACK; DROP ROLE alice")
        for (expression, change), moved_row_count in itertools.product(changes.items(), [0, 2]):
            statements = [
                "RESET ALL; SET TIME ZONE 'UTC'; BEGIN READ WRITE",
                f"DECLARE report {options} FOR SELECT n, {expression} FROM generate_series(1, 5) n",
                f"MOVE {moved_row_count} report; {change}",
                *(["COMMIT; RESET ALL"] if "HOLD" in options else []),
            ]
            results = []
            for connection in (scan, reference):
                for statement in statements:
                    connection.execute(statement)
                results.append(run_simple_query(connection, "FETCH 2 report").rows)
                connection.execute("CLOSE report; ROLLBACK")
            assert results[0] == results[1], expression


def test_unordered_cursor_fails_only_after_a_change_of_its_own_settings(scan):
    scan.execute("""BEGIN; SET app.tenant = 'first';
        DECLARE report CURSOR FOR SELECT tenant FROM tenant_events, generate_series(1, 2);
        MOVE 150000 report; SET ROLE bob; SET TIME ZONE 'Asia/Tokyo'; SET app.other = 'second'""")
    assert scan.execute("FETCH 1 report").fetchone() == ("first",)
    with pytest.raises(errors.FeatureNotSupported, match='"app.tenant" has changed'):
        scan.execute("SET app.tenant = 'second'; FETCH 1 report")


@pytest.mark.parametrize(
    ("first_zone", "second_zone", "expression", "sqlstate"),
    [
        ("UTC", "Etc/UTC", "to_timestamp(id)::text", None),
        ("America/New_York", "US/Eastern", "to_timestamp(id)::text", None),
        ("America/New_York", "America/Detroit", "to_timestamp(id)::text", "0A000"),
        ("UTC", "Etc/UTC", "current_setting('TimeZone')", "0A000"),
    ],
)
def test_unordered_cursor_continues_in_an_equivalent_time_zone(scan, first_zone, second_zone, expression, sqlstate):
    scan.execute(f"""BEGIN; SET TIME ZONE '{first_zone}';
        DECLARE report CURSOR FOR SELECT {expression} FROM events, generate_series(1, 2);
        MOVE 150000 report; SET TIME ZONE '{second_zone}'""")
    assert run_simple_query(scan, "FETCH 1 report").sqlstate == sqlstate


@pytest.mark.xfail(strict=True, raises=errors.FeatureNotSupported, reason="the executors return other first rows")
def test_unordered_cursor_follows_a_changed_setting(scan):
    scan.execute("""BEGIN; SET app.tenant = 'first';
        DECLARE report CURSOR FOR SELECT tenant FROM tenant_events, generate_series(1, 2);
        MOVE 150000 report; SET app.tenant = 'second'""")
    assert scan.execute("FETCH 1 report").fetchone() == ("second",)


@pytest.mark.xfail(strict=True, raises=errors.DivisionByZero, reason="DuckDB computes rows ahead of the fetches")
def test_unordered_cursor_returns_all_rows_before_a_failing_row(scan):
    rows = "SELECT n FROM generate_series(1, 1000000) n UNION ALL SELECT 0 FROM events"
    scan.execute(f"BEGIN; DECLARE shares CURSOR FOR SELECT 100 / (1000000 - n) FROM ({rows}) s")
    assert scan.execute("MOVE 999999 shares").rowcount == 999_999


def test_held_cursor_fails_at_the_fetch_of_its_failing_row(scan):
    scan.execute("BEGIN; DECLARE shares CURSOR WITH HOLD FOR SELECT 100 / (3 - id) FROM events ORDER BY id; COMMIT")
    assert scan.execute("FETCH 2 shares").fetchall() == [(50,), (100,)]
    with pytest.raises(errors.DivisionByZero):
        scan.execute("FETCH 1 shares")


def test_portal_does_not_resolve_its_names_under_a_later_search_path(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE SCHEMA archive; CREATE TABLE archive.events AS SELECT -1 AS id")
    with contextlib.closing(cluster.connect_scan(sslmode="disable")) as scan:
        scan.execute("BEGIN")
        for portal in ("first", "second"):
            exchange_messages(scan, *build_portal_messages(portal, "SELECT min(id) FROM events"))
        scan.execute("SET search_path = missing_schema, public")
        assert list_integers(exchange_messages(scan, build_execute_message("first"))) == [1]
        scan.execute("SET search_path = archive")
        ((_, error_fields),) = exchange_messages(scan, build_execute_message("second"))
        assert b"C0A000" in error_fields


@pytest.mark.parametrize("join", ["", "WHERE EXISTS (TABLE pg_class)"], ids=["DuckDB", "row executor"])
def test_unprepared_query_survives_a_new_column(cluster, join):
    with cluster.connect_primary() as primary, contextlib.closing(cluster.connect_scan(sslmode="disable")) as scan:
        primary.execute("DROP TABLE IF EXISTS counters; CREATE TABLE counters AS SELECT 7 AS n")
        parse_message, bind_message = build_portal_messages("", f"SELECT * FROM counters {join}")
        os.write(scan.fileno(), encode_messages(parse_message))
        time.sleep(0.5)  # Parse has no reply before Flush or Sync
        primary.execute("ALTER TABLE counters ADD note text")
        replies = exchange_messages(scan, bind_message, build_execute_message(""))
    assert [kind for kind, _ in replies] == [b"1", b"2", b"D", b"C"]


def test_held_cursor_with_a_computed_setting_name_streams(scan):
    scan.execute("""DECLARE report CURSOR WITH HOLD FOR
        SELECT id, 1 / (4 - id), current_setting('app.name' || id, true) FROM events ORDER BY id""")
    assert scan.execute("FETCH 1 report").fetchone()[0] == 1


def test_cursor_fails_only_at_the_failing_row(scan):
    scan.execute("BEGIN; DECLARE shares CURSOR FOR SELECT 100 / (40 - id) FROM events ORDER BY id")
    assert scan.execute("FETCH 39 shares").fetchall()[-1] == (100,)
    with pytest.raises(errors.DivisionByZero):
        scan.execute("FETCH 1 shares")


def test_cursor_returns_all_rows_before_a_late_failing_row(scan):
    scan.execute("BEGIN; DECLARE shares CURSOR FOR SELECT 100 / (2000000 - n) FROM generate_series(1, 3000000) n")
    assert scan.execute("FETCH ABSOLUTE 1999999 shares").fetchall() == [(100,)]
    with pytest.raises(errors.DivisionByZero):
        scan.execute("FETCH 1 shares")


def test_open_cursors_count_as_session_memory(cluster, scan):
    with cluster.connect_scan() as other_session:
        other_session.execute("BEGIN; DECLARE export CURSOR FOR TABLE events")
        with pytest.raises(errors.OutOfMemory, match="fewer cursors"), scan.transaction():
            for index in range(200):
                scan.execute(f"DECLARE export_{index} CURSOR FOR TABLE events")
            for index in range(200):
                scan.execute(f"FETCH 1 export_{index}")
        assert other_session.execute("MOVE ALL export").rowcount == 100_000


@pytest.mark.parametrize("uses_cursor", [True, False], ids=["idle cursors", "unread results"])
def test_waiting_clients_fail_instead_of_other_queries(cluster, scan, uses_cursor):
    wait_until(lambda: count_active_queries(cluster) == 0, "earlier queries have ended")
    with contextlib.ExitStack() as stack:
        readers = [stack.enter_context(contextlib.closing(cluster.connect_scan())) for _ in range(6)]
        for reader in readers:
            if uses_cursor:
                run_simple_query(reader, f"BEGIN; DECLARE export CURSOR FOR {JOIN_QUERY}")
            else:
                reader.pgconn.send_query(JOIN_QUERY.encode())
                select.select([reader], [], [], 120)
        wait_until(
            lambda: run_simple_query(scan, GROUPING_QUERY).rows == [(b"600000",)], "the grouping fits", timeout=30
        )
        if uses_cursor:
            assert b"MOVE 60000" in [run_simple_query(reader, "MOVE ALL export").command_tag for reader in readers]
        else:
            assert 60000 in [reader.pgconn.get_result().ntuples for reader in readers]


@requires_own_allocator
def test_worker_releases_the_memory_of_closed_cursors(cluster, scan):
    for _ in range(12):
        scan.execute(f"BEGIN; DECLARE export CURSOR FOR {JOIN_QUERY}; COMMIT")
        wait_until(lambda: count_active_queries(cluster) == 0, "the query has ended")
    status_path = Path(f"/proc/{cluster.get_node('scan-1')['pid']}/status")
    limit_kibibytes = (256 + 64 + 100) << 10  # memory_bytes, chunk_cache_bytes and the documented overhead
    wait_until(
        lambda: int(re.search(r"RssAnon:\s+(\d+)", status_path.read_text())[1]) < limit_kibibytes,
        "the worker is within its memory budget",
        timeout=30,
    )
