"""Portals in exchanges that libpq does not offer."""

import contextlib
import socket

import psycopg
import pytest
from support.cluster import wait_until
from support.protocol import (
    build_execute_message,
    build_portal_messages,
    encode_messages,
    exchange_messages,
    list_integers,
)

PARSE_AND_BIND_COMPLETE = encode_messages((b"1", b""), (b"2", b""))


@pytest.mark.parametrize("first_statement", ["BEGIN", "SELECT 1"])
def test_query_sees_the_state_at_a_bind_that_only_flush_follows(cluster, first_statement):
    with cluster.connect_primary(sslmode="disable") as reader, cluster.connect_primary() as writer:
        writer.execute("DROP TABLE IF EXISTS bound_rows; CREATE TABLE bound_rows AS SELECT 1 AS id")
        reader.execute(first_statement)
        with socket.fromfd(reader.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.settimeout(120)
            duplicate.sendall(encode_messages(*build_portal_messages("p", "SELECT id FROM bound_rows"), (b"H", b"")))
            with duplicate.makefile("rb") as stream:
                assert stream.read(len(PARSE_AND_BIND_COMPLETE)) == PARSE_AND_BIND_COMPLETE
        writer.execute("UPDATE bound_rows SET id = 2")
        assert list_integers(exchange_messages(reader, build_execute_message("p"))) == [1]


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_execute_message_moves_a_scroll_cursor(cluster, endpoint):
    with getattr(cluster, f"connect_{endpoint}")(sslmode="disable") as connection:
        connection.execute("BEGIN; DECLARE c SCROLL CURSOR FOR SELECT generate_series(1, 5); FETCH c")
        assert list_integers(exchange_messages(connection, build_execute_message("c", 2))) == [2, 3]
        assert list_integers(exchange_messages(connection, build_execute_message("c"))) == [4, 5]
        assert connection.execute("FETCH BACKWARD 2 c").fetchall() == [(5,), (4,)]
        assert list_integers(exchange_messages(connection, build_execute_message("c"))) == [5]


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_fetch_absolute_counts_the_rows_of_execute_messages(cluster, endpoint):
    with getattr(cluster, f"connect_{endpoint}")(sslmode="disable") as connection:
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT generate_series(1, 9)")
        assert list_integers(exchange_messages(connection, build_execute_message("c", 2))) == [1, 2]
        assert connection.execute("FETCH ABSOLUTE 4 c").fetchall() == [(4,)]


def test_failed_transaction_rejects_execute_of_a_completed_portal(cluster):
    with cluster.connect_primary(sslmode="disable") as connection:
        connection.execute("BEGIN; DECLARE c CURSOR FOR SELECT 1; FETCH ALL c")
        connection.pgconn.exec_(b"SELECT 1 / 0")
        [(kind, body)] = exchange_messages(connection, build_execute_message("c"))
        assert kind == b"E" and b"C25P02" in body


@pytest.mark.parametrize("is_disconnected", [True, False])
def test_waiting_statement_with_a_long_pipeline_ends_only_with_its_client(cluster, is_disconnected):
    padding = [(b"d", bytes(1000))] * 300  # more than the server reads ahead; it ignores CopyData outside COPY
    messages = [*build_portal_messages("", "SELECT 7 FROM pg_advisory_xact_lock(2)"), build_execute_message("")]
    with cluster.connect_primary() as holder, cluster.connect_primary(sslmode="disable") as client:
        holder.execute("SELECT pg_advisory_lock(2)")
        client.execute("SELECT pg_advisory_lock(1)")
        with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.settimeout(120)
            duplicate.sendall(encode_messages(*messages, *padding))
        if is_disconnected:
            client.close()
            wait_until(
                lambda: holder.execute("SELECT pg_try_advisory_xact_lock(1)").fetchone()[0], "lock 1 is free", 30
            )
        else:
            holder.execute("SELECT pg_sleep(1), pg_advisory_unlock(2)")
            assert list_integers(exchange_messages(client)) == [7]


def start_blocked_copy(holder, client):
    """Sends a COPY that waits for the transaction of `holder`, with more data than the server reads ahead."""
    holder.execute("DROP TABLE IF EXISTS copied_rows; CREATE TABLE copied_rows (id int PRIMARY KEY, padding text)")
    holder.execute("BEGIN; INSERT INTO copied_rows VALUES (0)")
    client.pgconn.exec_(b"COPY copied_rows FROM STDIN")
    rows = [(b"d", b"%d\t%s\n" % (row_id, b"x" * 20)) for row_id in range(11_000)]
    with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
        duplicate.settimeout(120)
        duplicate.sendall(encode_messages(*rows))


def test_waiting_copy_sends_no_parameter_status(cluster):
    with cluster.connect_primary() as holder, contextlib.closing(cluster.connect_primary(sslmode="disable")) as client:
        start_blocked_copy(holder, client)
        holder.execute("SELECT pg_sleep(1.5); ROLLBACK")
        replies = [reply for reply in exchange_messages(client, (b"c", b"")) if reply[0] != b"N"]
        assert replies == [(b"C", b"COPY 11000\0")]


def test_waiting_copy_ends_with_its_client(cluster):
    with cluster.connect_primary() as holder:
        with contextlib.closing(cluster.connect_primary(sslmode="disable")) as client:
            client.execute("SELECT pg_advisory_lock(3)")
            start_blocked_copy(holder, client)
        wait_until(lambda: holder.execute("SELECT pg_try_advisory_xact_lock(3)").fetchone()[0], "the lock is free")


@pytest.mark.parametrize("endpoint", ["primary", "scan", "postgres"])
@pytest.mark.parametrize(
    ("statements", "sqlstate", "tenant"),
    [
        (["DISCARD ALL", "SELECT 1 / 0"], b"22012", ""),
        (["SET app.tenant = 'second'", "DISCARD ALL"], b"25001", "first"),
    ],
)
def test_discard_all_is_a_transaction_of_its_own_in_a_pipeline(
    cluster, postgres, endpoint, statements, sqlstate, tenant
):
    connect = postgres.connect if endpoint == "postgres" else getattr(cluster, f"connect_{endpoint}")
    messages = [
        message for text in statements for message in (*build_portal_messages("", text), build_execute_message(""))
    ]
    with connect(sslmode="disable") as connection:
        connection.execute("SET app.tenant = 'first'")
        assert b"C" + sqlstate in exchange_messages(connection, *messages)[-1][1]
        assert connection.execute("SELECT coalesce(current_setting('app.tenant', true), '')").fetchone() == (tenant,)


def test_bind_reports_changed_result_columns(connect):
    connection = connect(sslmode="disable")
    parse_message, bind_message = build_portal_messages("", "TABLE cells")
    exchange_messages(connection, parse_message)
    connect().execute("ALTER TABLE cells ADD note text")
    ((_, error_fields),) = exchange_messages(connection, bind_message)
    assert b"C0A000" in error_fields


def test_portal_with_an_oversized_new_plan_keeps_its_table_in_use(connect):
    connection = connect(sslmode="disable")
    connection.execute("CREATE OR REPLACE VIEW replaced AS SELECT 1 AS id")
    connection.pgconn.prepare(b"small", b"TABLE replaced")
    connection.execute("CREATE OR REPLACE VIEW replaced AS SELECT id FROM cells WHERE id::text <> repeat('x', 1000000)")
    connection.execute("BEGIN")
    exchange_messages(connection, (b"B", b"p\0small" + bytes(7)), build_execute_message("p", 1))
    assert connection.pgconn.exec_(b"TRUNCATE cells").error_field(ord("C")) == b"55006"


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize(
    ("cursor_kind", "next_statement"), [("SCROLL CURSOR", "MOVE ALL c"), ("CURSOR WITH HOLD", "COMMIT")]
)
def test_cursor_keeps_the_table_of_a_regclass_literal(cluster, endpoint, cursor_kind, next_statement):
    with cluster.connect_primary() as primary, getattr(cluster, f"connect_{endpoint}")() as reader:
        primary.execute("CREATE TABLE IF NOT EXISTS named_by_literal ()")
        query = "SELECT 'named_by_literal'::regclass::oid FROM generate_series(1, 1)"
        reader.execute(f"BEGIN; DECLARE c {cursor_kind} FOR {query}; SET search_path = ''; {next_statement}")
        assert reader.execute("FETCH FIRST c").fetchall() == primary.execute(query).fetchall()


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize(
    ("query", "change", "setting_name"),
    [
        ("SELECT current_setting('app.step') FROM {}", "SET app.step = '2'", "app.step"),
        ("SELECT current_setting('app.unset', true) FROM {}", "SET app.unset = ''", "app.unset"),
        ("SELECT current_setting('app.' || left('step', n + 9)) FROM {}", "SET app.step = '2'", "app.step"),
        ("SELECT n FROM {} WHERE n::text = current_setting('app.step')", "SET app.step = '2'", "app.step"),
        ("SELECT (SELECT n || current_setting('app.step')) FROM {}", "RESET ALL", "app.step"),
        ("SELECT current_setting('app.step') FROM {} ORDER BY n DESC", "SET app.step = '2'", "app.step"),
        ("SELECT count(*), current_setting('app.step') FROM {} GROUP BY n", "SET app.step = '2'", "app.step"),
        ("SELECT to_timestamp(n)::text FROM {}", "SET TIME ZONE 'Asia/Tokyo'", "TimeZone"),
        ("SELECT (n / 7::float8)::text FROM {}", "SET extra_float_digits = -10", "extra_float_digits"),
        ("SELECT current_schema FROM {}", "SELECT set_config('search_path', '', false)", "search_path"),
    ],
)
def test_refetch_is_refused_after_a_change_of_a_read_setting(cluster, endpoint, query, change, setting_name):
    for refetch in [
        "FETCH FIRST c",
        "FETCH RELATIVE 0 c",
        "FETCH c; FETCH PRIOR c",
        "COMMIT; RESET ALL; FETCH FIRST c",
    ]:
        with getattr(cluster, f"connect_{endpoint}")() as connection:
            declaration = "DECLARE c SCROLL CURSOR WITH HOLD FOR " + query.format("generate_series(1, 2) n")
            connection.execute(f"BEGIN; SET app.step = '1'; {declaration}; FETCH c; FETCH FIRST c; {change}")
            with pytest.raises(psycopg.errors.FeatureNotSupported, match=f'row 1, because parameter "{setting_name}"'):
                connection.execute(refetch)


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_held_cursor_computes_its_remaining_rows_with_the_settings_of_the_commit(cluster, endpoint):
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        connection.execute("""BEGIN; SET LOCAL app.step = 'first';
            DECLARE c SCROLL CURSOR WITH HOLD FOR SELECT n || current_setting('app.step') FROM generate_series(1, 3) n;
            FETCH c; SET LOCAL app.step = 'commit'; COMMIT; SET app.step = 'later'""")
        assert connection.execute("FETCH ALL c").fetchall() == [("2commit",), ("3commit",)]


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_refetch_ignores_other_settings(cluster, endpoint):
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        connection.execute("""BEGIN; SET app.step = 'first';
            DECLARE c SCROLL CURSOR FOR SELECT n, current_setting('app.step') FROM generate_series(1, 2) n;
            FETCH ALL c; SET app.other = 'second'; SET TIME ZONE 'Asia/Tokyo'""")
        assert connection.execute("FETCH FIRST c").fetchall() == [(1, "first")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan learns the catalog at Execute")
def test_bind_of_a_scan_reports_changed_result_columns(cluster):
    with cluster.connect_primary() as primary, cluster.connect_scan(sslmode="disable") as scan:
        primary.execute("CREATE TABLE widened (id int)")
        parse_message, bind_message = build_portal_messages("", "TABLE widened")
        exchange_messages(scan, parse_message)
        primary.execute("ALTER TABLE widened ADD note text")
        assert b"C0A000" in exchange_messages(scan, bind_message)[0][1]


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_statement_timestamp_follows_a_parse_that_was_answered(cluster, endpoint):
    query = "SELECT (statement_timestamp() > now())::int FROM (SELECT count(*) FROM parsed_early) counted"
    parse_message, bind_message = build_portal_messages("", query)
    with cluster.connect_primary() as primary, getattr(cluster, f"connect_{endpoint}")(sslmode="disable") as client:
        primary.execute("CREATE TABLE IF NOT EXISTS parsed_early ()")
        with socket.fromfd(client.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
            duplicate.settimeout(120)
            duplicate.sendall(encode_messages(parse_message, (b"H", b"")))
            assert duplicate.recv(5) == encode_messages((b"1", b""))
        assert list_integers(exchange_messages(client, bind_message, build_execute_message(""))) == [1]


@pytest.mark.parametrize(
    "connect",
    [
        pytest.param(
            "sidedb", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="Bind takes no lock")
        ),
        "postgres",
    ],
    indirect=True,
)
def test_bind_waits_for_a_schema_change(connect):
    connection = connect(sslmode="disable", options="-c lock_timeout=50")
    parse_message, bind_message = build_portal_messages("", "TABLE cells")
    exchange_messages(connection, parse_message)
    connect().execute("BEGIN; ALTER TABLE cells ADD note text")
    assert b"C55P03" in exchange_messages(connection, bind_message)[0][1]


@pytest.mark.parametrize(
    ("endpoint", "isolation_level"),
    [
        ("primary", "READ COMMITTED"),
        ("scan", "REPEATABLE READ"),
        pytest.param(
            "scan",
            "READ COMMITTED",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="a scan takes no lock"),
        ),
    ],
)
def test_result_columns_of_a_parse_hold_until_its_transaction_ends(cluster, administrator, endpoint, isolation_level):
    administrator.execute("DROP TABLE IF EXISTS described; CREATE TABLE described AS SELECT 7 AS id")
    with getattr(cluster, f"connect_{endpoint}")() as reader:
        reader.execute(f"BEGIN ISOLATION LEVEL {isolation_level}")
        reader.pgconn.prepare(b"", b"TABLE described")
        administrator.pgconn.exec_(b"SET lock_timeout = 50; ALTER TABLE described ADD note text")  # it may time out
        result = reader.pgconn.exec_prepared(b"", [])
        assert (result.ntuples, result.nfields) == (1, 1), result.error_message


def test_describe_reports_changed_result_columns(connect):
    connection = connect()
    connection.pgconn.prepare(b"outdated", b"TABLE cells")
    connect().execute("ALTER TABLE cells ADD note text")
    assert connection.pgconn.describe_prepared(b"outdated").error_field(ord("C")) == b"0A000"
