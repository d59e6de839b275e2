"""A statement takes neither the event loop nor the memory of other sessions, and reads uncached rows in batches."""

import contextlib
import itertools
import os
import select
import time

import psycopg
import pytest
from support.cluster import run_cluster, wait_until
from support.loading import run_load
from support.sanitizers import requires_own_allocator

MEBIBYTE = 1 << 20
MEMORY_BYTES = 64 * MEBIBYTE
SLOW_CALL = "length(md5(repeat('x', 4000000 + g)))"
# Each would run for minutes without returning to its loop.
ENDLESS_STATEMENTS = {
    "one expression": f"SELECT greatest({', '.join([SLOW_CALL] * 20_000)}) FROM generate_series(1, 1) g",
    "constant folding": f"SELECT greatest({', '.join([SLOW_CALL.replace('g)', '1)')] * 20_000)})",
    "one conversion": "SELECT count(('[' || repeat('1e131000,', 120) || g || ']')::jsonb) FROM generate_series(1, 9) g",
    "array conversion": "SELECT ('{' || repeat('1e131000,', 290) || random() || '}')::numeric[]::text[]",
    "slow rows": f"SELECT sum(greatest({', '.join([SLOW_CALL] * 20)})) FROM generate_series(1, 1000) g",
}


@pytest.fixture(scope="module")
def single_loop_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("single_loop"), settings=["primary.thread_count=1"]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def small_cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("small"), settings=[f"primary.memory_bytes={MEMORY_BYTES}"]) as cluster:
        yield cluster


def get_primary_metric(cluster, name):
    return cluster.get_node("primary-1")["metrics"][name]


def has_reply(connection):
    return bool(select.select([connection.pgconn.socket], [], [], 0)[0])


def send_query(connection, query):
    connection.pgconn.nonblocking = 0
    connection.pgconn.send_query(query.encode())


def read_sqlstates(connection):
    results = iter(connection.pgconn.get_result, None)
    return [result.error_field(psycopg.pq.DiagnosticField.SQLSTATE) for result in results]


@pytest.mark.parametrize("kind", ENDLESS_STATEMENTS)
def test_other_sessions_and_cancel_requests_are_served_during_a_statement(single_loop_cluster, kind):
    with single_loop_cluster.connect_primary() as heavy, single_loop_cluster.connect_primary() as light:
        send_query(heavy, f"SELECT pg_advisory_xact_lock(1); {ENDLESS_STATEMENTS[kind]}")
        wait_until(lambda: not light.execute("SELECT pg_try_advisory_xact_lock(1)").fetchone()[0], "the statement runs")
        for number in range(200):
            assert light.execute("SELECT %s", [number]).fetchone() == (number,)
        assert not has_reply(heavy)
        heavy.cancel_safe()
        assert read_sqlstates(heavy) == [None, b"57014"]


@pytest.mark.parametrize("kind", ENDLESS_STATEMENTS)
def test_statement_timeout_ends_a_statement_that_has_left_its_loop(single_loop_cluster, kind):
    with single_loop_cluster.connect_primary() as connection:
        connection.execute("SET statement_timeout = '200ms'")
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            connection.execute(ENDLESS_STATEMENTS[kind])


@pytest.fixture(scope="module")
def long_numbers_connection(single_loop_cluster):
    """Reading the array of long_numbers takes far less than the connection's timeout, and printing it far more."""
    with single_loop_cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE long_numbers AS SELECT ARRAY[1e131000] AS a")
        connection.execute("UPDATE long_numbers SET a = " + " || ".join(["a"] * 24))
        connection.execute("SET statement_timeout = '300ms'")
        yield connection


@pytest.mark.parametrize(
    "conversion",
    [
        "a::text",
        "to_json(a)",
        "array_to_string(a, ',')",
        "concat(a)",
        "format('%s', a)",
        "ROW(a)::text",
        "json_agg(a)",
    ],
)
def test_statement_timeout_ends_the_conversion_of_long_numbers(long_numbers_connection, conversion):
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        long_numbers_connection.execute(f"SELECT {conversion} IS NULL FROM long_numbers")


def test_statement_timeout_ends_the_encoding_of_a_row_with_long_numbers(long_numbers_connection):
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        long_numbers_connection.execute("SELECT a FROM long_numbers", binary=True)


@pytest.mark.parametrize(
    "clauses",
    [
        "long_numbers, generate_series(1, 2) GROUP BY a",
        "long_numbers, generate_series(1, 2) ORDER BY ROW(a)",
        "generate_series(1, 2000) n ORDER BY CASE WHEN n % 2 = 0 THEN 1e-16000 ELSE 1e131000 END",
    ],
)
def test_key_of_long_numbers_does_not_overrun_statement_timeout(long_numbers_connection, clauses):
    start_time = time.monotonic()
    with contextlib.suppress(psycopg.errors.QueryCanceled):
        long_numbers_connection.execute(f"SELECT FROM {clauses}")
    assert time.monotonic() - start_time < 5


@pytest.mark.parametrize(
    "call",
    [
        "repeat('a', 1000000) LIKE ANY (array_fill('%b%'::text, ARRAY[n]))",
        "1e-16000 = ANY (array_fill(1.0, ARRAY[10 * n]))",
        "array_position(array_fill(1.0, ARRAY[20 * n]), 1e30000)",
        "array_fill(1.0, ARRAY[20 * n]) @> ARRAY[1e30000]",
        "format(repeat('%2$*1$s', n), repeat(' ', 4000000) || '0', '')",
    ],
)
def test_statement_timeout_ends_a_call_with_quadratic_cost(long_numbers_connection, call):
    with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
        long_numbers_connection.execute(f"SELECT {call} FROM generate_series(5000, 5000) n")


def test_set_config_changes_a_timeout_while_the_loop_checks_it(single_loop_cluster):
    """ThreadSanitizer reports a race here unless the timeouts are thread-safe."""
    assignment = "set_config('idle_session_timeout', (3600000 + g)::text, false)"
    with single_loop_cluster.connect_primary() as connection:
        connection.execute("SET statement_timeout = '1s'")
        calls = ", ".join([f"{SLOW_CALL} + length({assignment})"] * 20)
        with pytest.raises(psycopg.errors.QueryCanceled, match="statement timeout"):
            connection.execute(f"SELECT sum(greatest({calls})) FROM generate_series(1, 1000) g")


def build_rows_query(size_bytes):
    return f"SELECT repeat('x', 10000) || g FROM generate_series(1, {size_bytes // 10_000}) g"


def hold_cursor(connection, size_bytes):
    connection.execute(f"DECLARE held CURSOR WITH HOLD FOR {build_rows_query(size_bytes)}")


def hold_scroll_cursor(connection, size_bytes):
    connection.execute(f"DECLARE held SCROLL CURSOR WITH HOLD FOR {build_rows_query(size_bytes)}")


def hold_prepared_statements(connection, size_bytes):
    # Each statement has its literal in the text, the parse tree and the plan, and the estimate has some margin.
    for number in range(size_bytes // (4 * 100_000)):
        connection.pgconn.prepare(f"held_{number}".encode(), f"SELECT '{'x' * 100_000}'".encode())


def hold_unread_sort(connection, size_bytes):
    send_query(connection, f"{build_rows_query(size_bytes)} ORDER BY 1")


def hold_incomplete_message(connection, size_bytes):
    with open(connection.pgconn.socket, "wb", closefd=False) as stream:
        os.set_blocking(stream.fileno(), True)
        stream.write(b"Q" + size_bytes.to_bytes(4) + b" " * (size_bytes - 100))


@pytest.mark.parametrize(
    "hold_memory",
    [hold_cursor, hold_scroll_cursor, hold_prepared_statements, hold_unread_sort, hold_incomplete_message],
)
def test_largest_session_loses_its_memory_to_a_smaller_one(small_cluster, hold_memory):
    with contextlib.closing(small_cluster.connect_primary()) as largest, small_cluster.connect_primary() as smaller:
        hold_memory(largest, 46 * MEBIBYTE)
        wait_until(lambda: get_primary_metric(small_cluster, "session_memory_bytes") > 42 * MEBIBYTE, "memory is held")
        hold_cursor(smaller, 24 * MEBIBYTE)
        wait_until(lambda: get_primary_metric(small_cluster, "session_memory_bytes") < 30 * MEBIBYTE, "it is released")
        assert smaller.execute("MOVE ALL IN held").rowcount == 24 * MEBIBYTE // 10_000
    wait_until(lambda: get_primary_metric(small_cluster, "session_memory_bytes") == 0, "all memory is released")


LARGE_VALUE = "repeat('x', 15000000 + g)"
OVERSIZED_STATEMENTS = {
    "columns": f"SELECT {', '.join([LARGE_VALUE] * 30)} FROM generate_series(1, 1) g",
    "arguments": f"SELECT greatest({', '.join([LARGE_VALUE] * 30)}) FROM generate_series(1, 1) g",
    "constants": f"SELECT {', '.join([LARGE_VALUE.replace('g)', '1)')] * 30)}",
    "aggregate states": f"SELECT max({LARGE_VALUE}) FROM generate_series(1, 30) g GROUP BY g",
    "parse tree": f"SELECT 1 IN ({'1,' * 500_000}1)",
    "copies of a column": f"SELECT greatest({'x,' * 40_000}x) FROM repeat('x', 3000) x",
    "whole rows": f"SELECT greatest({'t,' * 400}t) FROM (SELECT {'1,' * 1500}1) t LIMIT 0",
}


@pytest.mark.parametrize(
    "kind",
    [
        pytest.param(kind, marks=[requires_own_allocator] if kind == "arguments" else [])
        for kind in OVERSIZED_STATEMENTS
    ],
)
def test_statement_beyond_the_memory_budget_fails_and_keeps_its_session(small_cluster, kind):
    with small_cluster.connect_primary() as connection:
        with pytest.raises(psycopg.errors.OutOfMemory, match="memory_bytes"):
            connection.execute(OVERSIZED_STATEMENTS[kind])
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_padding_of_a_copied_row_counts_as_session_memory(small_cluster):
    with small_cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE padded ({', '.join(f'c{i} char(10000000)' for i in range(40))})")
        with pytest.raises(psycopg.errors.OutOfMemory, match=r"line 1, column c\d:"):
            with connection.cursor().copy("COPY padded FROM STDIN") as copy:
                copy.write_row(["a"] * 40)
        assert connection.execute("SELECT count(*) FROM padded").fetchone() == (0,)


def test_rows_of_a_wide_insert_count_once(small_cluster):
    """Their expression lists take 60% of the budget."""
    with small_cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE wide_rows ({', '.join(f'c{index} int' for index in range(500))})")
        assert connection.execute(f"INSERT INTO wide_rows VALUES {'(1),' * 4999}(1)").rowcount == 5000


def raise_unless_successful(result):
    if result.status == psycopg.pq.ExecStatus.FATAL_ERROR:
        raise psycopg.errors.error_from_result(result)


LARGE_TEXT = f"repeat('x', {MEBIBYTE})"
# Each call leaves a mebibyte in the session.
SESSION_STATE_STEPS = {
    "setting values": lambda session, i: session.execute(f"SELECT FROM set_config('app.v{i}', {LARGE_TEXT}, false)"),
    "setting names": lambda session, i: session.execute(f"SELECT set_config('app.v{i}' || {LARGE_TEXT}, '', false)"),
    "savepoints": lambda session, i: session.execute(f"SAVEPOINT s; SET LOCAL app.step = {i}"),
    "statement names": lambda session, i: raise_unless_successful(
        session.pgconn.prepare(b"%d" % i + b"x" * MEBIBYTE, b"SELECT 1")
    ),
    "plans": lambda session, i: session.execute(f"PREPARE p{i} AS SELECT count(*) FROM large_plan v{i}"),
}
LARGE_PLAN_VIEW = f"""CREATE OR REPLACE VIEW large_plan AS
    SELECT 1 AS n FROM (SELECT {", ".join(f"random() AS c{index}" for index in range(1000))}) t
    WHERE greatest(t, t, t, t) IS NULL"""


@pytest.mark.parametrize("kind", SESSION_STATE_STEPS)
def test_session_state_counts_as_session_memory(small_cluster, kind):
    with contextlib.closing(small_cluster.connect_primary()) as connection:
        connection.execute(LARGE_PLAN_VIEW)
        connection.execute(f"BEGIN; SELECT FROM set_config('app.context', {LARGE_TEXT}, true)")
        with pytest.raises(psycopg.errors.OutOfMemory, match="memory_bytes"):
            list(map(SESSION_STATE_STEPS[kind], itertools.repeat(connection), range(2 * MEMORY_BYTES // MEBIBYTE)))
    wait_until(lambda: get_primary_metric(small_cluster, "session_memory_bytes") == 0, "all memory is released")


def test_copies_of_the_writes_for_open_cursors_are_bounded(small_cluster):
    with contextlib.closing(small_cluster.connect_primary()) as connection:
        connection.execute("CREATE TABLE cursor_rows (body text)")
        connection.execute(f"BEGIN; INSERT INTO cursor_rows {build_rows_query(MEMORY_BYTES // 16)}")
        step = "DECLARE c{0} CURSOR FOR SELECT * FROM cursor_rows; UPDATE cursor_rows SET body = body;"
        connection.execute("".join(f"{step} CLOSE ALL;".format(index) for index in range(32)))
        with pytest.raises(psycopg.errors.OutOfMemory, match="open cursors"):
            connection.execute("".join(step.format(index) for index in range(32)))


ROW_COUNT = 2000
COLD_STATEMENTS = {
    "update": "UPDATE {child} SET note = 'new'",
    "filtered_update": "UPDATE {child} SET note = 'new' WHERE id % 2 = 0",
    "joined_update": "UPDATE {child} c SET note = 'new' FROM {parent} p WHERE p.id = c.parent_id",
    "delete": "DELETE FROM {child} WHERE id > 10",
    "locking_select": "SELECT id FROM {child} ORDER BY note DESC, id FOR UPDATE",
    "cascade": "DELETE FROM {parent}",
}


@pytest.fixture(scope="module")
def small_cache_cluster(tmp_path_factory):
    """Its cache holds two tables of ROW_COUNT rows, but is too small to preload one."""
    settings = ["primary.thread_count=1", f"primary.cache_bytes={2 << 20}"]
    with run_cluster(tmp_path_factory.mktemp("small_cache"), settings=settings) as cluster:
        yield cluster
        assert get_primary_metric(cluster, "preloaded_rows") == 0


@pytest.mark.parametrize("kind", COLD_STATEMENTS)
def test_writes_read_uncached_rows_in_batches(small_cache_cluster, tmp_path, kind):
    cluster, names = small_cache_cluster, {"parent": f"parents_{kind}", "child": f"children_{kind}"}

    with cluster.connect_primary() as connection:
        connection.execute(
            """CREATE TABLE {parent} (id int PRIMARY KEY);
            INSERT INTO {parent} VALUES (1);
            CREATE TABLE {child} (
                parent_id int REFERENCES {parent} ON DELETE CASCADE, id int, note text, PRIMARY KEY (parent_id, id)
            )""".format(**names)
        )
        path = tmp_path / "children.csv"
        path.write_text("parent_id,id,note\n" + "".join(f"1,{key},old\n" for key in range(ROW_COUNT)))
        run_load(cluster, "--table", names["child"], path)
        before = cluster.get_node("primary-1")["metrics"]
        connection.execute(COLD_STATEMENTS[kind].format(**names))
        after = cluster.get_node("primary-1")["metrics"]
    # A lock is a hit only if its row was fetched with an earlier one.
    miss_count, hit_count = (after[name] - before[name] for name in ("cache_misses", "cache_hits"))
    assert miss_count >= ROW_COUNT // 2 and hit_count > miss_count // 2


def test_cascade_reads_the_children_of_many_parents_in_batches(small_cache_cluster, tmp_path):
    cluster = small_cache_cluster
    with cluster.connect_primary() as connection:
        connection.execute(
            f"""CREATE TABLE orders (id int PRIMARY KEY);
            INSERT INTO orders SELECT generate_series(0, {ROW_COUNT});
            CREATE TABLE lines (id int PRIMARY KEY, order_id int REFERENCES orders ON DELETE CASCADE);
            CREATE INDEX ON lines (order_id)"""
        )
        path = tmp_path / "lines.csv"
        path.write_text("id,order_id\n" + "".join(f"{key},{key}\n" for key in range(ROW_COUNT)))
        run_load(cluster, "--table=lines", path)
        initial_hit_count = get_primary_metric(cluster, "cache_hits")
        connection.execute("DELETE FROM orders WHERE id > 0")
        hit_count = get_primary_metric(cluster, "cache_hits") - initial_hit_count
        assert connection.execute("SELECT id FROM lines").fetchall() == [(0,)]
    # Each order and each line is locked, and each line is read first. Only that read can be a miss.
    assert hit_count > 2.5 * ROW_COUNT
