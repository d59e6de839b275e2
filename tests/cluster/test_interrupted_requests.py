"""The replies, the transaction status and the session state after a change of the primary, message by message.

Each test prepares many sessions and then changes the primary once.
"""

import concurrent.futures
import contextlib
import os
import select
import signal
import socket
import struct
from pathlib import Path

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import DiagnosticField
from support.cluster import pause_process, run_cluster, run_program, wait_until
from support.failover import open_gateway_connections, replace_primary, switch_primary
from support.known_bugs import check_result, mark_known_bug
from support.protocol import build_execute_message, build_portal_messages, encode_messages

SYNC = (b"S", b"")
FLUSH = (b"H", b"")
INSERT = "INSERT INTO items VALUES (1)"
CLOSED = "closed"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--standbys=2", "--loaders=1", "--scan-workers=1") as cluster:
        yield cluster


@pytest.fixture
def connect(cluster):
    with open_gateway_connections(cluster, sslmode="disable", prepare_threshold=None) as open_connection:
        open_connection().execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int)")
        yield open_connection


def build_query(sql):
    return [(b"Q", sql.encode() + b"\0")]


def build_statement(sql):
    return [*build_portal_messages("", sql), build_execute_message("")]


def build_parse(name, sql):
    return (b"P", f"{name}\0{sql}".encode() + bytes(3))


def build_bind(name, portal=""):
    return (b"B", f"{portal}\0{name}".encode() + bytes(7))


def build_named_execution(name):
    return [build_bind(name), build_execute_message("")]


def send_messages(connection, *messages):
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.settimeout(120)
        duplicate.sendall(encode_messages(*messages))


def read_replies(connection, count):
    """The next count command tags, SQLSTATEs and transaction statuses, or fewer and CLOSED."""

    def read_bytes(size):
        data = b""
        while len(data) < size and (part := duplicate.recv(size - len(data))):
            data += part
        return data

    replies = []
    with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
        duplicate.settimeout(120)
        while len(replies) < count:
            if not (header := read_bytes(5)):
                return [*replies, CLOSED]
            kind, size = struct.unpack("!ci", header)
            body = read_bytes(size - 4).decode(errors="replace")
            if kind in b"CZ":
                replies.append(body.rstrip("\0"))
            elif kind == b"E":
                replies += [field[1:] for field in body.split("\0") if field.startswith("C")]
    return replies


def assert_session_is_in_step(connection):
    send_messages(connection, *build_query("ROLLBACK; SELECT 1 FROM generate_series(1, 7)"))
    assert read_replies(connection, 3) == ["ROLLBACK", "SELECT 7", "I"]


ROUTINES = """
CREATE FUNCTION select_tenant() RETURNS text LANGUAGE sql AS $$SELECT set_config('app.tenant', '1', false)$$;
CREATE VIEW tenants AS SELECT select_tenant();
CREATE PROCEDURE leave_tenant() LANGUAGE plpgsql AS $$BEGIN IF true THEN RESET app.tenant; END IF; END$$;
CREATE FUNCTION record_change() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN CALL leave_tenant(); RETURN OLD; END$$;
CREATE TABLE orders (id int PRIMARY KEY);
CREATE TABLE lines (id int REFERENCES orders ON DELETE CASCADE);
CREATE TRIGGER audit AFTER DELETE ON lines FOR EACH ROW EXECUTE FUNCTION record_change();
CREATE FUNCTION add_item() RETURNS void LANGUAGE plpgsql AS $$
BEGIN
  SET LOCAL app.tenant = 1;
  PERFORM set_config('app.tenant', lower('A'), true);
  UPDATE items SET id = 1;
END$$"""
INDIRECT_SESSION_CHANGES = [
    "SELECT select_tenant()",
    "TABLE tenants",
    "DELETE FROM orders",
    "DO $$BEGIN CREATE TEMP TABLE copy (id int); END$$",
    "DO $$BEGIN EXECUTE 'SET app.tenant = 1'; END$$",
    f"SELECT pg_advisory_lock(1); {INSERT}",
]
SHOW = "SHOW TimeZone"
CLOSE_STATEMENT = (b"C", b"Ss\0")
# The statement s, and interrupted messages that may execute another statement than the last Parse or Bind suggests.
AMBIGUOUS_NAMES = [
    (SHOW, [*build_query(f"DEALLOCATE s; PREPARE s AS {INSERT}"), *build_named_execution("s"), SYNC]),
    (SHOW, [CLOSE_STATEMENT, *build_statement(f"PREPARE s AS {INSERT}"), *build_named_execution("s"), SYNC]),
    (
        SHOW,
        [
            build_parse("t", SHOW),
            *build_query(f"DEALLOCATE t; PREPARE t AS {INSERT}"),
            *build_named_execution("t"),
            SYNC,
        ],
    ),
    (INSERT, [build_parse("s", SHOW), SYNC, *build_named_execution("s"), SYNC]),
    (SHOW, [build_parse("t", INSERT), build_parse("t", SHOW), SYNC, *build_named_execution("t"), SYNC]),
    (
        SHOW,
        [build_parse("", INSERT), build_bind("missing"), build_parse("", SHOW), SYNC, *build_named_execution(""), SYNC],
    ),
    ("COMMIT", [build_parse("s", SHOW), SYNC, *build_query(f"BEGIN; {INSERT}"), *build_named_execution("s"), SYNC]),
    (
        "COMMIT",
        [
            *build_query(f"BEGIN; {INSERT}"),
            build_bind("s", "p"),
            *build_query("SAVEPOINT nested"),
            *build_portal_messages("p", SHOW),
            SYNC,
            *build_query("ROLLBACK TO nested"),
            build_execute_message("p"),
            SYNC,
        ],
    ),
    (
        SHOW,
        [
            build_bind("s", "p"),
            (b"C", b"Pp\0"),
            *build_statement("DECLARE p CURSOR WITH HOLD FOR SELECT 1"),
            build_execute_message("p"),
            SYNC,
        ],
    ),
    (INSERT, build_query("DEALLOCATE s; PREPARE s AS TABLE tenants; EXECUTE s")),
    ("TABLE tenants", [build_bind("s", "p"), *build_statement("FETCH p"), SYNC]),
]
# The answered messages, their replies, the messages that the paused primary gets, and the replies to those.
INTERRUPTIONS = [
    ([], [], build_query("BEGIN"), ["BEGIN", "T"]),
    ([], [], [*build_statement("BEGIN ISOLATION LEVEL SERIALIZABLE"), SYNC], ["BEGIN", "T"]),
    ([], [], build_query("DISCARD ALL"), ["DISCARD ALL", "I"]),
    ([], [], build_query("SET app.tenant = 1; RESET ROLE"), ["SET", "RESET", "I"]),
    (build_query("BEGIN"), ["BEGIN", "T"], build_query("ROLLBACK"), ["ROLLBACK", "I"]),
    (build_query("BEGIN"), ["BEGIN", "T"], build_query("DEALLOCATE ALL"), ["40001", "E"]),
    (build_query("BEGIN"), ["BEGIN", "T"], [*build_statement("SAVEPOINT nested"), SYNC], ["SAVEPOINT", "T"]),
    (
        [],
        [],
        [
            *build_query("BEGIN; SAVEPOINT nested"),
            *build_query(INSERT),
            *build_query("ROLLBACK TO nested"),
            *build_query("SAVEPOINT next"),
        ],
        ["BEGIN", "SAVEPOINT", "T", "40001", "E", "ROLLBACK", "T", "SAVEPOINT", "T"],
    ),
    # TypeORM sends its ROLLBACK only if ROLLBACK TO has succeeded.
    (
        build_query("BEGIN; SAVEPOINT nested; SELECT 1 / 0"),
        ["BEGIN", "SAVEPOINT", "22012", "E"],
        build_query("ROLLBACK TO nested; RELEASE nested"),
        ["ROLLBACK", "RELEASE", "T"],
    ),
    # JDBC with autosave.
    (
        [],
        [],
        [*build_statement("BEGIN"), *build_query("SAVEPOINT automatic"), *build_statement(INSERT), SYNC],
        ["BEGIN", "SAVEPOINT", "T", "40001", "E"],
    ),
    # After an error, a server skips a Query.
    ([], [], [*build_statement(INSERT), *build_query(INSERT), SYNC], ["08007", "I"]),
    (
        [],
        [],
        [*build_query("BEGIN"), *build_query(INSERT), *build_query("COMMIT"), *build_query("BEGIN")],
        ["BEGIN", "T", "08007", "E", "08007", "I", "BEGIN", "T"],
    ),
    (
        [],
        [],
        [*build_statement("BEGIN"), *build_statement(INSERT), *build_statement("COMMIT"), SYNC],
        ["BEGIN", "08007", "I"],
    ),
    ([*build_statement(INSERT), FLUSH], ["INSERT 0 1"], [SYNC], ["08007", CLOSED]),
    (
        [*build_statement("BEGIN"), *build_statement(INSERT), FLUSH],
        ["BEGIN", "INSERT 0 1"],
        [SYNC, *build_query("COMMIT")],
        ["T", "08007", "I"],
    ),
    # The client has had an error, so the old primary has skipped the COMMIT.
    (
        [*build_statement("BEGIN"), *build_statement("SELECT 1 / 0"), FLUSH],
        ["BEGIN", "22012"],
        [*build_statement("COMMIT"), SYNC],
        ["E"],
    ),
    (
        [
            *build_query("BEGIN"),
            *build_portal_messages("rows", "SELECT generate_series(1, 9)"),
            build_execute_message("rows", 1),
            SYNC,
        ],
        ["BEGIN", "T", "T"],
        [build_execute_message("rows", 1), SYNC],
        ["40001", "E"],
    ),
    (
        [*build_query("BEGIN"), *build_portal_messages("end", "COMMIT"), SYNC],
        ["BEGIN", "T", "T"],
        [build_execute_message("end"), SYNC],
        ["08007", "E"],
    ),
    ([], [], [*build_statement("SELECT " + " " * 500_000 + "1"), *build_statement(INSERT), SYNC], ["08007", "I"]),
    # The session's state would depend on the unknown outcome.
    ([], [], build_query("SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL"), ["08007", CLOSED]),
    ([], [], build_query("SELECT set_config('app.tenant', '', false)"), ["08007", CLOSED]),
    ([], [], build_query("SELECT set_config('app.tenant', '', true)"), ["08007", "I"]),
    ([], [], build_query(f"CREATE TEMP TABLE items (id int); {INSERT}"), ["08007", CLOSED]),
    (build_query("BEGIN; SET app.tenant = 1"), ["BEGIN", "SET", "T"], build_query("COMMIT"), ["08007", CLOSED]),
    (build_query("BEGIN; SET app.tenant = 1"), ["BEGIN", "SET", "T"], build_query(INSERT), ["40001", "E"]),
    (build_query("BEGIN; SET LOCAL app.tenant = 1"), ["BEGIN", "SET", "T"], build_query("COMMIT"), ["08007", "I"]),
    (build_query("BEGIN; LISTEN changes"), ["BEGIN", "LISTEN", "T"], build_query("COMMIT"), ["08007", CLOSED]),
    (
        build_query("BEGIN; CREATE TEMP TABLE copy (id int)"),
        ["BEGIN", "CREATE TABLE", "T"],
        build_query("COMMIT"),
        ["08007", CLOSED],
    ),
    *(([], [], build_query(sql), ["08007", CLOSED]) for sql in INDIRECT_SESSION_CHANGES),
    (
        build_query("PREPARE change AS SELECT select_tenant()"),
        ["PREPARE", "I"],
        build_query("EXECUTE change"),
        ["08007", CLOSED],
    ),
    (build_query(f"PREPARE addition AS {INSERT}"), ["PREPARE", "I"], build_query("EXECUTE addition"), ["08007", "I"]),
    ([], [], build_query("SELECT add_item()"), ["08007", "I"]),
    *(
        (
            build_query(f"BEGIN; DECLARE c CURSOR FOR {query}"),
            ["BEGIN", "DECLARE CURSOR", "T"],
            build_query("FETCH c; COMMIT"),
            ["08007", last_reply],
        )
        for query, last_reply in [("TABLE tenants", CLOSED), ("TABLE items", "I")]
    ),
    *(([build_parse("s", sql), SYNC], ["I"], messages, ["08007", CLOSED]) for sql, messages in AMBIGUOUS_NAMES),
    # Drivers reuse a name within one request, and use a new name in the next request.
    (
        [*build_query("BEGIN"), build_parse("s", "COMMIT"), SYNC],
        ["BEGIN", "T", "T"],
        [CLOSE_STATEMENT, build_parse("s", INSERT), *build_named_execution("s"), SYNC],
        ["40001", "E"],
    ),
    ([], [], [build_parse("s", INSERT), SYNC, *build_named_execution("s"), SYNC], ["I", "08007", "I"]),
    # The failure of SHOW skips BEGIN, so the second INSERT commits.
    (
        build_query("BEGIN"),
        ["BEGIN", "T"],
        [*build_query(f"{INSERT}; ROLLBACK; SHOW missing; BEGIN"), *build_query(INSERT)],
        ["08007", "E", "08007", "E"],
    ),
    # A cancel request during the parse of the other statement skips BEGIN, so the INSERT commits.
    (
        [],
        [],
        [*build_query("BEGIN; SET LOCAL app.tenant =" + " " * 1000 + "1"), *build_query(INSERT)],
        ["BEGIN", "SET", "T", "08007", "E"],
    ),
    (
        [build_parse("begin", "BEGIN"), SYNC],
        ["I"],
        [build_parse("s", "TABLE items"), *build_named_execution("begin"), SYNC, *build_query(INSERT)],
        ["BEGIN", "T", "08007", "E"],
    ),
]


def test_interrupted_requests_get_the_replies_of_an_ordinary_error(create_cluster):
    # No standby takes over before the gateway has forwarded every request.
    cluster = create_cluster("--standbys=1", "--loaders=1", "--scan-workers=0")
    url = cluster.get_status()["stable_primary_url"]
    sessions = [psycopg.connect(url, autocommit=True, sslmode="disable") for _ in INTERRUPTIONS]
    sessions[0].execute(f"CREATE TABLE items (id int); {ROUTINES}")
    for session, (answered_messages, replies, _, _) in zip(sessions, INTERRUPTIONS, strict=True):
        send_messages(session, *answered_messages)
        assert read_replies(session, len(replies)) == replies
    primary_id, standby_id = (cluster.list_nodes(role)[0]["pid"] for role in ("primary", "standby"))
    pause_process(standby_id)
    pause_process(primary_id)
    for session, (_, _, messages, _) in zip(sessions, INTERRUPTIONS, strict=True):
        send_messages(session, *messages)
    wait_until(lambda: count_unread_bytes(sessions) == 0, "the gateway has read the requests")
    os.kill(standby_id, signal.SIGCONT)
    for session, (answered_messages, _, messages, replies) in zip(sessions, INTERRUPTIONS, strict=True):
        assert read_replies(session, len(replies)) == replies, repr([answered_messages, messages])[:500]
        if CLOSED not in replies:
            assert_session_is_in_step(session)
        session.close()
    with psycopg.connect(url) as connection:
        assert connection.execute("SELECT count(*) FROM items").fetchone() == (0,)


def count_unread_bytes(connections):
    """Those that the clients have sent, and that the peers have not read."""
    ports = set()
    for connection in connections:
        with socket.socket(fileno=os.dup(connection.fileno())) as duplicate:
            ports.add((duplicate.getsockname()[1], duplicate.getpeername()[1]))
    byte_count = 0
    for line in Path("/proc/net/tcp").read_text().splitlines()[1:]:
        _, local, remote, _, queues, *_ = line.split()
        local_port, remote_port, unsent, unread = (
            int(text, 16) for text in (local[-4:], remote[-4:], *queues.split(":"))
        )
        byte_count += unsent * ((local_port, remote_port) in ports) + unread * ((remote_port, local_port) in ports)
    return byte_count


def test_a_switchover_repeats_no_statement_after_a_skipped_query(cluster, connect):
    session = connect()
    send_messages(session, *build_statement("SELECT 1 / 0"), *build_query("SELECT 1"), SYNC, *build_query(INSERT))
    assert read_replies(session, 4) == ["22012", "I", "INSERT 0 1", "I"]
    switch_primary(cluster)
    assert_session_is_in_step(session)
    assert connect().execute("SELECT count(*) FROM items").fetchone() == (1,)


def test_a_lost_block_never_commits_and_leaves_no_state(cluster, connect):
    nested, failed, chained, zoned, dropping = (connect(application_name="billing") for _ in range(5))
    dropping.execute("CREATE TEMP TABLE items (id int)")
    for session in (nested, failed, chained):
        session.execute(f"BEGIN ISOLATION LEVEL SERIALIZABLE; {INSERT}; SAVEPOINT inner_block")
    with pytest.raises(errors.DivisionByZero):
        failed.execute("SELECT 1 / 0")
    zoned.execute("BEGIN; SET LOCAL TimeZone = 'Asia/Tokyo'")
    dropping.execute("BEGIN; DROP TABLE items")
    for _ in range(2):
        replace_primary(cluster, "switchover")
        for session in (nested, failed):
            session.execute("ROLLBACK TO inner_block")
            with pytest.raises(errors.SerializationFailure):
                session.execute(INSERT)
    for session in (nested, failed):
        session.execute("ROLLBACK TO inner_block; RELEASE inner_block")
        with pytest.raises(errors.SerializationFailure):
            session.execute("COMMIT")
        assert session.execute("SELECT count(*) FROM items").fetchone() == (0,)
    # The next transaction would have another isolation level, or use the permanent table.
    for session, statement in ((chained, "ROLLBACK AND CHAIN"), (dropping, "COMMIT")):
        with pytest.raises(psycopg.OperationalError):
            session.execute(statement)
        assert session.closed
    zoned.execute("ROLLBACK")
    assert zoned.info.parameter_status("TimeZone") == zoned.execute("SHOW TimeZone").fetchone()[0] == "UTC"
    query = "SELECT application_name FROM pg_stat_activity WHERE pid = pg_backend_pid()"
    assert zoned.execute(query).fetchone() == ("billing",)


def test_a_prepared_statement_keeps_its_time_zone_and_search_path(cluster, connect):
    session = connect()
    session.execute('''CREATE SCHEMA "Tenant ""1"""; CREATE TABLE "Tenant ""1""".bookings AS SELECT 7 AS id''')
    select_tenant = '''SET LOCAL search_path = "Tenant ""1"""'''
    session.execute(f"{select_tenant}; PREPARE by_path AS TABLE bookings")
    session.execute("SET LOCAL TimeZone = 'Asia/Tokyo'; PREPARE by_zone AS SELECT timestamptz '2027-01-01'::text")
    for _ in range(2):
        switch_primary(cluster)
        assert session.execute("EXECUTE by_zone").fetchone() == ("2026-12-31 15:00:00+00",)
        with session.transaction():
            session.execute(select_tenant)
            assert session.execute("EXECUTE by_path").fetchone() == (7,)
        assert session.execute("SHOW search_path").fetchone() == connect().execute("SHOW search_path").fetchone()


def test_a_prepared_statement_survives_a_lock_timeout_during_the_resumption(cluster, connect):
    session = connect()
    session.execute("SET lock_timeout = '100ms'; PREPARE count_items AS SELECT count(*) FROM items")
    gateway_id = cluster.get_node("gateway-1")["pid"]
    pause_process(gateway_id)
    try:
        switch_primary(cluster)
        migration = cluster.connect_primary()
        migration.execute("BEGIN; LOCK TABLE items")
    finally:
        os.kill(gateway_id, signal.SIGCONT)
    with migration:
        session.execute("SELECT 1")
    assert session.execute("EXECUTE count_items").fetchone() == (0,)


def test_prepared_statements_that_are_invalid_at_a_switchover_work_again(cluster, connect):
    session = connect()
    create_table = "BEGIN; CREATE TEMP TABLE staging (id int) ON COMMIT DROP"
    statements = {
        b"insert": b"INSERT INTO staging VALUES (7), ($1::int)",
        b"declare": b"DECLARE staged CURSOR FOR SELECT id FROM staging WHERE id <> $1::int",
        b"fetch": b"FETCH ALL staged",
    }

    def execute_statement(name):
        return session.pgconn.exec_prepared(name, [] if name == b"fetch" else [b"1"])

    session.execute(create_table)
    for name, sql in statements.items():
        session.pgconn.prepare(name, sql)
        execute_statement(name)
    for _ in range(2):
        session.execute("COMMIT")
        switch_primary(cluster)
        assert execute_statement(b"insert").error_field(DiagnosticField.SQLSTATE) == b"42P01"
        session.execute(create_table)
        results = [execute_statement(name) for name in statements]
        assert [result.command_status for result in results] == [b"INSERT 0 2", b"DECLARE CURSOR", b"FETCH 1"]
        assert results[-1].get_value(0, 0) == b"7"


def test_a_pipeline_that_loses_its_transaction_before_its_sync_closes_the_connection(cluster, connect):
    session = connect()
    send_messages(session, *build_statement(INSERT), FLUSH)
    assert read_replies(session, 1) == ["INSERT 0 1"]
    replace_primary(cluster, "switchover")
    send_messages(session, SYNC)
    assert read_replies(session, 2) in (["57P01", CLOSED], ["08007", CLOSED])
    assert connect().execute("SELECT count(*) FROM items").fetchone() == (0,)


def test_a_cancel_request_reaches_a_statement_that_waits_for_a_primary(create_cluster):
    # With one thread, the gateway notices the end of all its connections to the primary together.
    cluster = create_cluster("--standbys=0", "--loaders=1", "--scan-workers=0", settings=["gateway.thread_count=1"])
    with open_gateway_connections(cluster, sslmode="disable") as connect:
        canceled, other, sentinel = connect(), connect(), connect()
        other.execute("CREATE TABLE items (id int)")
        sentinel.execute("LISTEN changes")
        cluster.kill_node("primary-1")
        assert read_replies(sentinel, 2) == ["57P01", CLOSED]
        for session in (canceled, other):
            send_messages(session, *build_query(INSERT))
        wait_until(lambda: count_unread_bytes([canceled, other]) == 0, "the gateway has read the requests")
        canceled.cancel()
        cluster.start_node("primary-1")
        assert read_replies(canceled, 2) == ["57014", "I"]
        assert read_replies(other, 2) == ["INSERT 0 1", "I"]
        assert canceled.execute("SELECT count(*) FROM items").fetchone() == (1,)


def test_sessions_are_listed_and_terminated_right_after_a_switchover(cluster, connect):
    administrator = connect()
    sessions = [connect(application_name="expelled") for _ in range(20)]
    warnings = []
    administrator.add_notice_handler(warnings.append)

    def list_sessions():
        """A listing that has timed out on a node warns."""
        warnings.clear()
        rows = administrator.execute(
            "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'expelled'"
        ).fetchall()
        return not warnings and rows

    switch_primary(cluster)
    assert wait_until(list_sessions, "a listing is complete") == [(len(sessions),)]
    query = "SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity WHERE application_name = 'expelled'"
    assert administrator.execute(query).fetchone() == (len(sessions),)
    for session in sessions:
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")


def test_a_session_is_not_resumed_in_another_database_of_the_same_name(cluster, connect):
    connect().execute("CREATE DATABASE replaced")
    session = connect(dbname="replaced")
    gateway_id = cluster.get_node("gateway-1")["pid"]
    pause_process(gateway_id)
    try:
        switch_primary(cluster)
        with cluster.connect_primary() as administrator:
            administrator.execute("DROP DATABASE replaced")
            administrator.execute("CREATE DATABASE replaced")
    finally:
        os.kill(gateway_id, signal.SIGCONT)
    with pytest.raises(psycopg.OperationalError):
        session.execute("CREATE TABLE misplaced (id int)")


def test_later_requests_do_not_commit_after_a_failover_within_the_request_of_begin(cluster, connect):
    # The messages before and after the change of the primary.
    requests = [
        (build_portal_messages("", "BEGIN"), [build_execute_message("")]),
        (build_statement("SELECT 1"), build_statement("BEGIN")),
        (build_statement("SELECT 1"), [*build_statement("SELECT 2"), *build_statement("START TRANSACTION")]),
        (build_statement("SELECT 1"), build_query("BEGIN")),
    ]
    sessions = [connect() for _ in requests]
    for session, (messages, _) in zip(sessions, requests, strict=True):
        send_messages(session, *messages, FLUSH)
        assert select.select([session], [], [], 120)[0]
    replace_primary(cluster, "switchover")
    for session, (_, messages) in zip(sessions, requests, strict=True):
        with contextlib.suppress(ConnectionError):
            send_messages(session, *messages, SYNC, *build_query(INSERT), *build_query("SELECT 1 / 0"))
            assert read_replies(session, 5)[-1] == CLOSED
    assert connect().execute("SELECT count(*) FROM items").fetchone() == (0,)


def forward_until_done(listener, server, result):
    """Connects the next client of listener to the socket server until the future result is done. Returns its value."""
    with listener.accept()[0] as client:
        while not result.done():
            for source in select.select([client, server], [], [], 0.05)[0]:
                destination = server if source is client else client
                if not (data := source.recv(65536)):
                    destination.shutdown(socket.SHUT_WR)
                    return result.result()
                destination.sendall(data)
        return result.result()


def test_a_cancel_request_through_another_gateway_reaches_a_statement_that_waits_for_a_primary(create_cluster):
    """The listener is a load balancer that passes the login to gateway-1, and cancel requests to gateway-2."""
    cluster = create_cluster("--standbys=0", "--loaders=1", "--scan-workers=0", settings=["gateway.thread_count=1"])

    def get_primary_address(name):
        host, port = cluster.get_node(name)["address"].split(":")
        return host, int(port) + 1

    with contextlib.ExitStack() as stack:
        connect = stack.enter_context(open_gateway_connections(cluster, sslmode="disable"))
        run_program(cluster.executable, "node", "add", "--dir", cluster.directory, "--role=gateway")
        wait_until(lambda: cluster.get_node("gateway-2")["state"] == "up", "gateway-2 is up")
        first_address, second_address = map(get_primary_address, ("gateway-1", "gateway-2"))
        executor = stack.enter_context(concurrent.futures.ThreadPoolExecutor())
        listener = stack.enter_context(socket.create_server((first_address[0], 0)))
        canceled = stack.enter_context(socket.create_connection(first_address))
        client = forward_until_done(listener, canceled, executor.submit(connect, port=listener.getsockname()[1]))
        other, sentinel = connect(), connect()
        other.execute("CREATE TABLE items (id int)")
        sentinel.execute("LISTEN changes")
        cluster.kill_node("primary-1")
        assert read_replies(sentinel, 2) == ["57P01", CLOSED]
        for session in (canceled, other):
            send_messages(session, *build_query(INSERT))
        wait_until(lambda: count_unread_bytes([canceled, other]) == 0, "gateway-1 has read the requests")
        for _ in range(3):  # gateway-2 drops a request that it cannot deliver within a second
            with socket.create_connection(second_address) as server:
                forward_until_done(listener, server, executor.submit(client.cancel_safe))
        cluster.start_node("primary-1")
        assert read_replies(canceled, 2) == ["57014", "I"]
        assert read_replies(other, 2) == ["INSERT 0 1", "I"]
        assert other.execute("SELECT count(*) FROM items").fetchone() == (1,)


@pytest.mark.parametrize("command", ["DEALLOCATE ALL", "DISCARD ALL"])
def test_only_named_statements_are_deallocated_also_after_a_switchover(cluster, connect, command):
    def build_execution(name):
        return [(b"B", b"\0" + name + bytes(7)), build_execute_message(""), SYNC]

    session = connect()
    statements = {b"": "SELECT 1", b"named": "SELECT 2", b"command": command}
    send_messages(session, *((b"P", name + b"\0" + sql.encode() + bytes(3)) for name, sql in statements.items()), SYNC)
    send_messages(session, *build_execution(b"command"))
    assert read_replies(session, 3) == ["I", command, "I"]
    for is_resumed in (False, True):
        if is_resumed:
            switch_primary(cluster)
        send_messages(session, *build_execution(b""), *build_execution(b"named"))
        assert read_replies(session, 4) == ["SELECT 1", "I", "26000", "I"]


@mark_known_bug("a gateway resumes a session only after its client has read the replies of the previous primary")
def test_a_session_with_unread_replies_is_listed_after_a_switchover(create_cluster):
    cluster = create_cluster("--loaders=1", "--scan-workers=0", settings=["gateway.thread_count=1"])
    with open_gateway_connections(cluster, sslmode="disable") as connect:
        observer, session = connect(), connect(application_name="paused")
        with socket.socket(fileno=os.dup(session.fileno())) as duplicate:
            ports = [f"{address[1]:04X}" for address in (duplicate.getpeername(), duplicate.getsockname())]
        unsent_sizes = []

        def is_gateway_blocked():
            """Whether its send queue has kept its size during 20 round trips through the same thread."""
            observer.execute("SELECT 1")
            lines = (line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:])
            queues = [fields[4] for fields in lines if [fields[1][-4:], fields[2][-4:]] == ports]
            unsent_sizes.extend(int(text.split(":")[0], 16) for text in queues[:1])
            return unsent_sizes[-20:] == unsent_sizes[-1:] * 20 and max(unsent_sizes, default=0) > 0

        send_messages(session, *build_query("SELECT repeat('x', 10000) FROM generate_series(1, 10000)"))
        wait_until(is_gateway_blocked, "the gateway waits for the client")
        switch_primary(cluster, "--grace-seconds=0")
        query = "SELECT count(*) FROM pg_stat_activity WHERE application_name = 'paused'"
        with cluster.connect_primary() as administrator:
            check_result(administrator.execute(query).fetchone(), (1,))
