"""Sessions on the gateway outlive the primary: at a crash, at a pause and at a planned switchover."""

import concurrent.futures
import threading

import psycopg
import pytest
from psycopg import errors
from psycopg.pq import ExecStatus, TransactionStatus
from support.cluster import run_cluster, wait_until
from support.failover import open_gateway_connections, replace_primary, switch_primary

SLEEP = "SELECT pg_sleep(600)"


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), "--standbys=2", "--loaders=1", "--scan-workers=1") as cluster:
        yield cluster


@pytest.fixture
def connect(cluster):
    with open_gateway_connections(cluster) as open_connection:
        open_connection().execute("DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, amount int)")
        yield open_connection


def read_value(connection, query):
    return connection.execute(query).fetchone()[0]


def read_sqlstates(connection):
    results = iter(connection.pgconn.get_result, None)
    return [result.error_field(ord("C")).decode() for result in results if result.status == ExecStatus.FATAL_ERROR]


@pytest.mark.parametrize("method", ["kill", "pause", "switchover"])
def test_an_idle_session_keeps_its_role_settings_and_statements(cluster, connect, method):
    connect().execute(
        f"CREATE ROLE {method}_reader; GRANT SELECT ON items TO {method}_reader; INSERT INTO items VALUES (1, 10);"
        f"CREATE ROLE {method}_user LOGIN NOINHERIT PASSWORD 'secret' IN ROLE {method}_reader"
    )
    session = connect(user=f"{method}_user", password="secret", options="-c lock_timeout=7s")
    session.execute(
        f"SET ROLE {method}_reader; SET TimeZone = 'Asia/Tokyo'; SET app.tenant = 'a''b'; SET lock_timeout = 0"
    )
    session.execute("PREPARE by_sql(int) AS SELECT amount + 1 FROM items WHERE id = $1; PREPARE closed AS SELECT 1")
    session.execute("DEALLOCATE closed; BEGIN; SET LOCAL app.tenant = 'local'; COMMIT")
    process_id = read_value(session, "SELECT pg_backend_pid()")
    session.pgconn.prepare(b"by_protocol", b"SELECT amount FROM items WHERE id = 1")
    session.pgconn.prepare(b"", b"SELECT $1::int + 2")
    for _ in range(2):
        replace_primary(cluster, method)
        assert session.pgconn.exec_prepared(b"", [b"1"]).get_value(0, 0) == b"3"
    assert session.pgconn.exec_prepared(b"by_protocol", []).get_value(0, 0) == b"10"
    assert read_value(session, "EXECUTE by_sql(1)") == 11
    query = "SELECT current_user, current_setting('TimeZone'), current_setting('app.tenant'), pg_backend_pid()"
    assert session.execute(query).fetchone() == (f"{method}_reader", "Asia/Tokyo", "a'b", process_id)
    assert read_value(session, "SHOW lock_timeout") == "0"
    session.execute("RESET lock_timeout; PREPARE closed AS SELECT 2")
    assert read_value(session, "SHOW lock_timeout") == "7s"
    with pytest.raises(errors.InsufficientPrivilege):
        session.execute("DELETE FROM items")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(session.execute, SLEEP)
        wait_until(lambda: session.cancel() or result.done(), "the statement is canceled")
        assert isinstance(result.exception(), errors.QueryCanceled)


def test_no_statement_of_a_lost_block_commits(cluster, connect):
    continued, committed, rolled_back, nested = sessions = [connect() for _ in range(4)]
    for key, session in enumerate(sessions):
        session.execute(f"BEGIN; SET app.tenant = 'lost'; INSERT INTO items VALUES ({key}); SAVEPOINT inner_block")
    replace_primary(cluster)
    with pytest.raises(errors.SerializationFailure):
        continued.execute("INSERT INTO items VALUES (%s)", [10])
    with pytest.raises(errors.InFailedSqlTransaction):
        continued.execute("INSERT INTO items VALUES (11)")
    with pytest.raises(errors.SerializationFailure):
        continued.execute("COMMIT")
    committed.execute("")
    replace_primary(cluster)
    with pytest.raises(errors.SerializationFailure):
        committed.execute("COMMIT")
    rolled_back.execute("ROLLBACK")
    for _ in range(2):
        nested.execute("ROLLBACK TO inner_block")
        with pytest.raises(errors.SerializationFailure):
            nested.execute("INSERT INTO items VALUES (12)")
    nested.execute("ROLLBACK")
    for session in sessions:
        assert session.info.transaction_status == TransactionStatus.IDLE
        assert read_value(session, "SELECT count(*) FROM items") == 0
        assert not read_value(session, "SELECT current_setting('app.tenant', true)")


@pytest.mark.parametrize("method", ["kill", "pause", "switchover"])
def test_an_interrupted_request_is_not_repeated(cluster, connect, method):
    cases = [
        ("", f"{SLEEP}; INSERT INTO items VALUES (1)", "08007", TransactionStatus.IDLE),
        ("", f"BEGIN; {SLEEP}", "40001", TransactionStatus.INERROR),
        ("", f"BEGIN; {SLEEP}; COMMIT", "08007", TransactionStatus.IDLE),
        ("BEGIN", f"{SLEEP} /* ; COMMIT */", "40001", TransactionStatus.INERROR),
        ("BEGIN", f"{SLEEP}; END", "08007", TransactionStatus.IDLE),
        ("BEGIN", f"{SLEEP}; COMMIT AND CHAIN", "08007", TransactionStatus.INERROR),
        ("BEGIN", f"{SLEEP}; ROLLBACK", "40001", TransactionStatus.IDLE),
    ]
    sessions = [connect() for _ in cases]
    for session, (earlier_request, request, _, _) in zip(sessions, cases, strict=True):
        session.execute(earlier_request)
        session.pgconn.send_query(request.encode())
    # A switchover would pass a request that has not started to the next primary.
    observer, query = connect(), "SELECT count(*) FROM pg_stat_activity WHERE state = 'active' AND query ~ 'pg_[s]leep'"
    wait_until(lambda: read_value(observer, query) == len(cases), "all requests have started")
    replace_primary(cluster, method)
    for session, (_, request, sqlstate, status) in zip(sessions, cases, strict=True):
        assert (read_sqlstates(session), session.info.transaction_status) == ([sqlstate], status), request
        session.execute("ROLLBACK")
        assert read_value(session, "SELECT count(*) FROM items") == 0


def test_an_implicit_transaction_that_awaits_its_sync_fails(cluster, connect):
    session = connect()
    with pytest.raises(errors.SerializationFailure), session.pipeline():
        assert read_value(session, "INSERT INTO items VALUES (1) RETURNING id") == 1
        replace_primary(cluster)
        session.execute("INSERT INTO items VALUES (2)")
    assert read_value(session, "SELECT count(*) FROM items") == 0


def test_a_session_whose_state_cannot_be_restored_is_closed(cluster, connect):
    administrator, locking, unlocked, holding = (connect() for _ in range(4))
    administrator.execute("CREATE ROLE replaced LOGIN PASSWORD 'secret'; CREATE ROLE disabled LOGIN PASSWORD 'secret'")
    replaced, disabled = (connect(user=name, password="secret") for name in ("replaced", "disabled"))
    administrator.execute("DROP ROLE replaced; CREATE ROLE replaced LOGIN SUPERUSER; ALTER ROLE disabled NOLOGIN")
    locking.execute("SELECT pg_advisory_lock(1)")
    unlocked.execute("SELECT pg_advisory_lock(2); SELECT pg_advisory_unlock(2)")
    holding.execute("DECLARE held CURSOR WITH HOLD FOR SELECT 1")
    replace_primary(cluster)
    for session in (locking, holding, replaced, disabled):
        with pytest.raises(psycopg.OperationalError):
            session.execute("SELECT 1")
        assert session.closed
    assert read_value(unlocked, "SELECT 1") == 1


def test_a_listening_session_is_closed_so_that_it_misses_nothing_silently(cluster, connect):
    listener, former_listener = connect(), connect()
    listener.execute("LISTEN changes")
    former_listener.execute("LISTEN changes")
    connect().execute("NOTIFY changes")
    assert len(list(listener.notifies(timeout=30, stop_after=1))) == 1
    former_listener.execute("UNLISTEN *")
    replace_primary(cluster, "switchover")
    with pytest.raises(psycopg.OperationalError):
        list(listener.notifies(timeout=30))
    assert read_value(former_listener, "SELECT 1") == 1


def test_a_statement_with_other_result_columns_fails_as_before_the_switchover(cluster, connect):
    session = connect()
    session.execute("PREPARE all_columns AS SELECT * FROM items")
    session.execute("ALTER TABLE items ADD COLUMN note text")
    replace_primary(cluster, "switchover")
    with pytest.raises(errors.FeatureNotSupported, match="cached plan must not change result type"):
        session.execute("EXECUTE all_columns")
    session.execute("ALTER TABLE items DROP COLUMN note")
    session.execute("EXECUTE all_columns")


def test_a_session_is_resumed_after_large_messages_and_copies(cluster, connect):
    session = connect()
    assert len(session.execute("SELECT %s::text", ["x" * 3_000_000]).fetchone()[0]) == 3_000_000
    # In the extended protocol, libpq sends a Sync that the server ignores.
    assert session.pgconn.exec_params(b"COPY items FROM STDIN", []).status == ExecStatus.COPY_IN
    session.pgconn.put_copy_data(b"1\t1\n")
    session.pgconn.put_copy_end()
    assert read_sqlstates(session) == []
    with session.cursor().copy("COPY items FROM STDIN") as copy:
        copy.write("2\t" + " " * 3_000_000 + "2\n")
    replace_primary(cluster)
    assert read_value(session, "SELECT sum(amount) FROM items") == 3


def test_switchovers_fail_no_short_transaction(cluster, connect):
    is_stopped = threading.Event()
    connect().execute("INSERT INTO items SELECT id, 0 FROM generate_series(0, 7) AS id")
    url = cluster.get_status()["stable_primary_url"]

    def increment_amount(session, key):
        update = ("UPDATE items SET amount = amount + 1 WHERE id = %s", [key])
        commit_count = 0
        while not is_stopped.is_set():
            if key % 4 == 0:
                session.execute(*update)
            elif key % 4 == 1:
                with session.transaction():
                    session.execute(*update)
            elif key % 4 == 2:
                with session.pipeline(), session.transaction():
                    session.execute(*update)
            else:
                with psycopg.connect(url) as new_session:
                    new_session.execute(*update)
            commit_count += 1
        return (commit_count,)

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        results = [executor.submit(increment_amount, connect(), key) for key in range(8)]
        try:
            for name in ("standby-1", "standby-2", "primary-1", "standby-2", "standby-2"):
                result = switch_primary(cluster, "--to", name, "--grace-seconds=100")
                assert (result["primary"], result["interrupted_transactions"]) == (name, 0)
        finally:
            is_stopped.set()
    commit_counts = [result.result() for result in results]
    assert connect().execute("SELECT amount FROM items ORDER BY id").fetchall() == commit_counts


def test_a_switchover_waits_for_a_long_transaction_without_blocking_others(cluster, connect):
    long_session, short_session = connect(), connect()
    long_session.execute("BEGIN; INSERT INTO items VALUES (1)")
    with concurrent.futures.ThreadPoolExecutor() as executor:
        switchover = executor.submit(switch_primary, cluster, "--grace-seconds=100")
        assert concurrent.futures.wait([switchover], timeout=1).not_done
        short_session.execute("INSERT INTO items VALUES (2)")
        long_session.execute("COMMIT")
        assert switchover.result()["interrupted_transactions"] == 0
    assert read_value(long_session, "SELECT count(*) FROM items") == 2


def test_a_switchover_to_an_unavailable_node_changes_nothing(cluster, connect):
    standby = cluster.list_nodes("standby")[0]["name"]

    def is_standby():
        node = cluster.get_node(standby)
        return node["state"] == "up" and not node["metrics"]

    wait_until(is_standby, "the node runs as a standby")
    cluster.kill_node(standby)
    with cluster.connect_primary() as session:
        for name in (standby, "page-1"):
            assert switch_primary(cluster, "--to", name, check=False).returncode != 0
        assert read_value(session, "SELECT 1") == 1
    cluster.start_node(standby)


@pytest.mark.parametrize("command", ["SET ROLE", "SET SESSION AUTHORIZATION"])
def test_a_session_of_the_administrator_keeps_its_role(cluster, connect, command):
    connection = connect()
    connection.execute("DROP ROLE IF EXISTS assumed")
    connection.execute("CREATE ROLE assumed")
    connection.execute(f"{command} assumed")
    replace_primary(cluster)
    assert read_value(connection, "SELECT current_user") == "assumed"
