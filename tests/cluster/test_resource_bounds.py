"""Memory, descriptors and checkpoints stay bounded as sessions, schema changes and notifications grow in number."""

import contextlib
import os
import re
from pathlib import Path

import psycopg
import pytest
from support.cluster import wait_until
from support.sanitizers import requires_own_allocator

OPTIONS = ["--log-nodes=1", "--standbys=0", "--loaders=1"]
BUDGET_BYTES = 16 << 20
MAXIMUM_GROWTH_MEBIBYTES = 64


class ResourceLimitError(Exception):
    """Only check_limit raises it, so a failed setup is never taken for the expected failure."""


def check_limit(name, value, limit):
    if value > limit:
        raise ResourceLimitError(f"{name} is {value}, above the limit of {limit}")


def read_peak_resident_mebibytes(process_id):
    return int(re.search(r"VmHWM:\s*(\d+)", Path(f"/proc/{process_id}/status").read_text())[1]) >> 10


def expect_exceeded_limit(reason):
    return pytest.mark.xfail(strict=True, raises=ResourceLimitError, reason=reason)


@pytest.fixture
def start_cluster(create_cluster):
    return lambda *settings, page_server_count=1, scan_worker_count=0: create_cluster(
        *OPTIONS, f"--page-servers={page_server_count}", f"--scan-workers={scan_worker_count}", settings=settings
    )


@pytest.fixture
def connect(create_cluster):
    """Opens sessions that are closed before the cluster stops."""
    with contextlib.ExitStack() as stack:
        yield lambda cluster: stack.enter_context(contextlib.closing(cluster.connect_primary()))


@contextlib.contextmanager
def check_memory_growth(cluster, node_name):
    process_id = cluster.get_node(node_name)["pid"]
    initial_mebibytes = read_peak_resident_mebibytes(process_id)
    yield
    growth_mebibytes = read_peak_resident_mebibytes(process_id) - initial_mebibytes
    check_limit(f"the peak memory growth of {node_name} in MiB", growth_mebibytes, MAXIMUM_GROWTH_MEBIBYTES)


def read_commit_lsn(cluster):
    with cluster.connect_primary() as connection:
        return connection.execute("SELECT sidedb_current_lsn()").fetchone()[0]


def wait_for_page_server(cluster, node_name, metric):
    commit_lsn = read_commit_lsn(cluster)
    wait_until(
        lambda: cluster.get_node(node_name)["metrics"].get(metric, 0) >= commit_lsn,
        f"{metric} of {node_name} is at least {commit_lsn}",
    )


def wait_for_active_queries(cluster, query_count):
    wait_until(
        lambda: cluster.get_node("scan-1")["metrics"].get("active_queries") == query_count,
        f"scan-1 runs {query_count} statements",
    )


def create_and_drop_wide_tables(connection, table_count):
    connection.execute(f"CREATE TABLE template ({', '.join(f'c{index} int' for index in range(1000))})")
    for _ in range(table_count):
        connection.execute("CREATE TEMP TABLE staging (LIKE template) ON COMMIT DROP")


@requires_own_allocator
@pytest.mark.parametrize(
    ("session_count", "statement"),
    [
        (10, "BEGIN; SELECT count(pg_notify('events', lpad(n::text, 7000))) FROM generate_series(1, 4000) n"),
        (1, "SELECT recurse_in_handler(50)"),
        (1, "DO $$ BEGIN FOR i IN 1..200 LOOP RAISE NOTICE 'x' USING COLUMN = repeat('x', 1000000); END LOOP; END $$"),
        (1, "SELECT recurse_with_variable(100)"),
        (1, "SELECT recurse_in_array_loop(100)"),
        (1, "SELECT recurse_in_dynamic_statement(100)"),
        (1, "DO $$ BEGIN EXECUTE 'DO $a$ BEGIN ' || repeat('PERFORM 1;', 80000) || 'END $a$'; END $$"),
        (
            12,
            "DO $$ BEGIN FOR i IN 1..40000 LOOP "
            "EXECUTE 'LISTEN ' || rpad('c' || i || '_' || pg_backend_pid(), 60, 'x'); END LOOP; END $$",
        ),
    ],
    ids=[
        "notifications",
        "handled_errors",
        "notice_fields",
        "variables",
        "array_loops",
        "arguments",
        "parse_trees",
        "channels",
    ],
)
def test_messages_count_against_the_memory_budget(start_cluster, connect, session_count, statement):
    cluster = start_cluster(f"primary.memory_bytes={BUDGET_BYTES}")
    connect(cluster).execute(
        """CREATE FUNCTION recurse_in_handler(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
               RAISE EXCEPTION 'x' USING DETAIL = repeat('x', 4000000);
           EXCEPTION WHEN raise_exception THEN
               IF depth = 0 THEN RETURN 0; END IF;
               RETURN recurse_in_handler(depth - 1);
           END $$;
           CREATE FUNCTION recurse_with_variable(depth int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE body text; BEGIN
               body := repeat('x', 2000000);
               RETURN CASE depth WHEN 0 THEN 0 ELSE recurse_with_variable(depth - 1) END;
           END $$;
           CREATE FUNCTION recurse_in_array_loop(depth int) RETURNS int LANGUAGE plpgsql AS $$ DECLARE item text; BEGIN
               FOREACH item IN ARRAY ARRAY['first', repeat('x', 2000000)] LOOP
                   RETURN CASE depth WHEN 0 THEN 0 ELSE recurse_in_array_loop(depth - 1) END;
               END LOOP;
           END $$;
           CREATE FUNCTION recurse_in_dynamic_statement(depth int) RETURNS int LANGUAGE plpgsql AS $$ BEGIN
               EXECUTE 'SELECT recurse_in_dynamic_statement($1 - 1) WHERE $1 > 0' USING depth, repeat('x', 2000000);
               RETURN 0;
           END $$"""
    )
    # A session is closed instead if its client is too slow to read the notices.
    with check_memory_growth(cluster, "primary-1"), contextlib.suppress(psycopg.OperationalError):
        for _ in range(session_count):
            connect(cluster).execute(statement)
    assert connect(cluster).execute("SELECT 1").fetchone() == (1,)


@requires_own_allocator
def test_compiled_functions_count_against_the_memory_budget(start_cluster, connect):
    cluster = start_cluster(f"primary.memory_bytes={BUDGET_BYTES}")
    body = "SELECT price INTO result FROM rates WHERE id = 1; IF result > 1 THEN RETURN 0; END IF; " * 400
    connect(cluster).execute(
        f"""CREATE TABLE rates (id int PRIMARY KEY, price int); INSERT INTO rates VALUES (1, 1);
            CREATE FUNCTION get_price() RETURNS int LANGUAGE plpgsql
                AS $$ DECLARE result int; BEGIN {body} RETURN result; END $$"""
    )
    with check_memory_growth(cluster, "primary-1"):
        for _ in range(60):
            assert connect(cluster).execute("SELECT get_price()").fetchone() == (1,)


@requires_own_allocator
@pytest.mark.parametrize("final_statement", ["SELECT 1", "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"])
def test_idle_sessions_keep_no_catalog_copies(start_cluster, connect, final_statement):
    cluster = start_cluster(f"primary.memory_bytes={BUDGET_BYTES}")
    administrator = connect(cluster)
    role_names = [f"reader_{index}" for index in range(100)]
    administrator.execute(";".join(f"CREATE ROLE {name}" for name in role_names))
    administrator.execute(";".join(f"CREATE VIEW view_{index} AS SELECT 1 AS id" for index in range(300)))
    administrator.execute(f"GRANT SELECT ON ALL TABLES IN SCHEMA public TO {', '.join(role_names)}")
    administrator.execute("CREATE ROLE application")
    with check_memory_growth(cluster, "primary-1"):
        for _ in range(100):
            session = connect(cluster)
            session.execute("SET ROLE application; CREATE TEMP TABLE selection (id int)")
            session.execute(final_statement)


@requires_own_allocator
def test_idle_sessions_release_replaced_definitions(start_cluster, connect):
    cluster = start_cluster()
    administrator = connect(cluster)
    administrator.execute(";".join(f"CREATE VIEW view_{index} AS SELECT 1 AS id" for index in range(60)))
    replace_comments = """DO $$ BEGIN FOR i IN 0..59 LOOP
        EXECUTE format('COMMENT ON VIEW view_%s IS %L', i, repeat('x', 65000)); END LOOP; END $$"""

    def add_idle_sessions(session_count):
        for _ in range(session_count):
            administrator.execute(replace_comments)
            connect(cluster).execute("SELECT 1")
            administrator.execute("SELECT pg_sleep(0.2)")  # the interval at which the primary checks each session

    add_idle_sessions(8)  # fills the primary's log cache
    with check_memory_growth(cluster, "primary-1"):
        add_idle_sessions(30)


@requires_own_allocator
def test_sessions_share_the_constraints_of_a_table(start_cluster, connect):
    cluster = start_cluster(f"primary.memory_bytes={BUDGET_BYTES}")
    columns = ", ".join(f"c{index} int CHECK (c{index} BETWEEN 0 AND 100)" for index in range(200))
    connect(cluster).execute(";".join(f"CREATE TABLE t{index} ({columns})" for index in range(5)))
    with check_memory_growth(cluster, "primary-1"):
        for _ in range(200):
            connect(cluster).execute(";".join(f"INSERT INTO t{index} (c0) VALUES (1)" for index in range(5)))


@requires_own_allocator
def test_idle_sessions_keep_no_message_buffers(start_cluster, connect):
    cluster = start_cluster(f"primary.memory_bytes={BUDGET_BYTES}")
    sessions = [connect(cluster) for _ in range(600)]
    text = "x" * 120_000
    with check_memory_growth(cluster, "primary-1"):
        for session in sessions:
            assert session.execute("SELECT %s::text", [text]).fetchone() == (text,)
    assert all(session.execute("SELECT 1").fetchone() == (1,) for session in sessions)


def test_shared_statement_counts_after_its_first_name_is_closed(start_cluster, connect):
    cluster = start_cluster()
    session = connect(cluster)
    for index in range(100):
        query = f"SELECT $1::int + {index}, {', '.join(['$1 + 1'] * 200)}".encode()
        session.pgconn.prepare(b"first", query)
        session.pgconn.prepare(b"second_%d" % index, query)
        session.execute("DEALLOCATE first")
    wait_until(
        lambda: cluster.get_node("primary-1")["metrics"]["session_memory_bytes"] > BUDGET_BYTES,
        f"session_memory_bytes exceeds {BUDGET_BYTES}",
    )


@requires_own_allocator
def test_burst_of_session_listings_shares_its_results(start_cluster, connect):
    cluster = start_cluster()
    sessions = [connect(cluster) for _ in range(600)]
    with check_memory_growth(cluster, "primary-1"):
        for session in sessions:
            session.pgconn.send_query(b"SELECT pg_blocking_pids(pg_backend_pid()) -- " + b"x" * 1000)
        assert {session.pgconn.get_result().error_message for session in sessions} == {b""}


def test_burst_of_catalog_queries_succeeds(start_cluster, connect):
    cluster = start_cluster(f"primary.memory_bytes={4 * BUDGET_BYTES}")
    connect(cluster).execute("CREATE TABLE bookings (id serial PRIMARY KEY, port text, price numeric)")
    sessions = [connect(cluster) for _ in range(300)]
    for session in sessions:
        session.pgconn.send_query(b"SELECT column_name FROM information_schema.columns WHERE table_name = 'bookings'")
    results = [session.pgconn.get_result() for session in sessions]
    assert {(result.error_message, result.ntuples) for result in results} == {(b"", 3)}


@requires_own_allocator
def test_temporary_tables_take_no_memory_on_log_nodes(start_cluster, connect):
    cluster = start_cluster(f"log_file_bytes={BUDGET_BYTES}")
    with check_memory_growth(cluster, "log-1"):
        create_and_drop_wide_tables(connect(cluster), 600)
        wait_for_page_server(cluster, "page-1", "applied_lsn")


@requires_own_allocator
def test_large_transaction_takes_no_memory_on_log_nodes(start_cluster, connect):
    cluster = start_cluster(f"log_file_bytes={BUDGET_BYTES}")
    connection = connect(cluster)
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    with check_memory_growth(cluster, "log-1"):
        connection.execute("INSERT INTO documents SELECT n, lpad(n::text, 10000) FROM generate_series(1, 8000) n")
        wait_for_page_server(cluster, "page-1", "applied_lsn")


@requires_own_allocator
def test_transaction_with_ddl_reaches_only_its_replicas(start_cluster, connect):
    cluster = start_cluster("replica_count=1", page_server_count=2)
    connection = connect(cluster)
    connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    [replica_server] = wait_until(
        lambda: [node["name"] for node in cluster.list_nodes("page_server") if node["metrics"].get("replica_count")],
        "a page server has the replica",
    )
    [other_server] = {"page-1", "page-2"} - {replica_server}
    with check_memory_growth(cluster, other_server):
        with connection.transaction():
            connection.execute("CREATE VIEW titles AS SELECT id FROM documents")
            connection.execute("INSERT INTO documents SELECT n, lpad(n::text, 10000) FROM generate_series(1, 8000) n")
        wait_for_page_server(cluster, other_server, "applied_lsn")


def test_offloaded_statements_share_descriptors(start_cluster, connect):
    statement_count = 16
    cluster = start_cluster("primary.thread_count=1", scan_worker_count=1)
    connect(cluster).execute("CREATE TABLE numbers AS SELECT generate_series(1, 5000) AS n")
    sessions = [connect(cluster) for _ in range(statement_count)]
    descriptor_directory = f"/proc/{cluster.get_node('primary-1')['pid']}/fd"
    for session in sessions:
        session.execute("SET sidedb.statement_row_budget = 100")
    initial_count = len(os.listdir(descriptor_directory))
    for session in sessions:
        session.pgconn.send_query(b"SELECT max(a.n # b.n # c.n) FROM numbers a, numbers b, numbers c")
    wait_for_active_queries(cluster, statement_count)
    check_limit("the count of new descriptors", len(os.listdir(descriptor_directory)) - initial_count, 8)

    for session in sessions[1:]:
        session.cancel()
    wait_for_active_queries(cluster, 1)
    sessions[0].pgconn.consume_input()
    assert sessions[0].pgconn.is_busy()


def test_listener_receives_a_large_transaction_beside_many_listeners(start_cluster, connect):
    notification_count = 4000
    cluster = start_cluster()
    listeners = [connect(cluster) for _ in range(80)]
    for listener in listeners:
        listener.execute("LISTEN events")
    connect(cluster).execute(
        f"SELECT count(pg_notify('events', lpad(n::text, 7000))) FROM generate_series(1, {notification_count}) n"
    )
    received_count = 0
    with contextlib.suppress(psycopg.OperationalError):
        for _ in listeners[0].notifies(timeout=120, stop_after=notification_count):
            received_count += 1
    check_limit("the count of lost notifications", notification_count - received_count, 0)


def send_large_commit(sender, channel):
    sender.execute(f"SELECT count(pg_notify('{channel}', lpad(n::text, 7000))) FROM generate_series(1, 3000) n")


def test_backlogs_of_stalled_listeners_share_one_limit(start_cluster, connect):
    cluster = start_cluster()
    sender, reader = connect(cluster), connect(cluster)
    reader.execute("LISTEN last")
    stalled_listeners = [connect(cluster) for _ in range(8)]
    for index, listener in enumerate(stalled_listeners):
        listener.execute(f"LISTEN channel_{index}")
        listener.execute("BEGIN")
        send_large_commit(sender, f"channel_{index}")
    send_large_commit(sender, "last")

    assert len(list(reader.notifies(timeout=120, stop_after=3000))) == 3000
    query = f"SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = {stalled_listeners[0].info.backend_pid}"
    wait_until(lambda: sender.execute(query).fetchone()[0], "the listener with the oldest backlog is closed")
    stalled_listeners[-1].execute("COMMIT")
    assert len(list(stalled_listeners[-1].notifies(timeout=120, stop_after=3000))) == 3000


@requires_own_allocator
def test_listeners_do_not_copy_their_backlog_at_a_commit(start_cluster, connect):
    cluster = start_cluster()
    listeners = [connect(cluster) for _ in range(20)]
    for listener in listeners:
        listener.execute("LISTEN events")
        listener.execute("BEGIN")
    send_large_commit(connect(cluster), "events")
    with check_memory_growth(cluster, "primary-1"):
        for listener in listeners:
            listener.pgconn.send_query(b"COMMIT")
        for listener in listeners:
            while listener.pgconn.get_result():
                pass
            assert sum(1 for _ in iter(listener.pgconn.notifies, None)) == 3000


def test_notification_skips_a_session_that_is_dropping_its_temporary_tables(start_cluster, connect):
    cluster = start_cluster()
    listener, blocker, sender = connect(cluster), connect(cluster), connect(cluster)
    listener.execute("CREATE TEMP TABLE selection (id int); LISTEN events")
    blocker.execute("BEGIN; CREATE TABLE uncommitted (id int)")
    query = f"SELECT count(*) = 0 FROM pg_stat_activity WHERE pid = {listener.info.backend_pid}"
    listener.close()
    wait_until(lambda: sender.execute(query).fetchone()[0], "the listener has ended")
    for _ in range(20):
        connect(cluster).execute("NOTIFY events")
    blocker.execute("COMMIT")
    query = "SELECT count(*) = 0 FROM pg_class WHERE relname = 'selection'"
    wait_until(lambda: sender.execute(query).fetchone()[0], "the temporary table is dropped")


@requires_own_allocator
@expect_exceeded_limit("reads under a row lock do not queue, and no account includes their spare capacity")
def test_burst_of_large_reads_under_row_locks_stays_within_the_budget(start_cluster, connect):
    cluster = start_cluster(f"primary.memory_bytes={3 * BUDGET_BYTES}", "primary.cache_bytes=1048576")
    administrator = connect(cluster)
    administrator.execute("CREATE TABLE documents (id int PRIMARY KEY, body text)")
    for first_id in range(0, 10_000, 1000):
        administrator.execute(
            f"INSERT INTO documents SELECT {first_id} + n, lpad('', 100) FROM generate_series(1, 1000) n"
        )
    administrator.execute("SELECT pg_advisory_lock(1)")
    sessions = [connect(cluster) for _ in range(800)]
    for session in sessions:
        session.pgconn.send_query(
            b"SELECT pg_advisory_lock_shared(1) FROM documents WHERE id = 1 FOR SHARE;"
            b"SELECT * FROM documents ORDER BY body OFFSET 10000"
        )
    query = "SELECT count(*) FROM pg_locks WHERE NOT granted"
    wait_until(lambda: administrator.execute(query).fetchone() == (len(sessions),), "all sessions wait for the lock")
    with check_memory_growth(cluster, "primary-1"):
        administrator.execute("SELECT pg_advisory_unlock(1)")
        for session in sessions:
            while session.pgconn.get_result():
                pass
