"""What cursors, portals and statements see and lock while others run. Tests with `connect` also run on PostgreSQL."""

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.protocol import build_execute_message, build_portal_messages, exchange_messages, list_integers


def list_unlocked_ids(connection):
    return [row[0] for row in connection.execute("SELECT id FROM cells ORDER BY id FOR UPDATE SKIP LOCKED")]


def start_waiting_statement(connect, executor, statement):
    """statement takes advisory lock 6 and then waits for lock 7, which the returned session holds."""
    holder, observer = connect(), connect()
    holder.execute("SELECT pg_advisory_lock(7)")
    pending = executor.submit(connect().execute, statement)
    query = "SELECT NOT pg_try_advisory_xact_lock(6)"
    wait_until(lambda: observer.execute(query).fetchone()[0], "the statement has its snapshot")
    return holder, pending


WAIT_CONDITION = "pg_advisory_xact_lock(6)::text || pg_advisory_xact_lock(7)::text = ''"


def test_cursor_locks_only_the_fetched_rows(connect):
    session, observer = connect(), connect()
    session.execute("BEGIN; DECLARE jobs CURSOR FOR SELECT id FROM cells ORDER BY id FOR UPDATE SKIP LOCKED")
    assert list_unlocked_ids(observer) == [1, 2]
    assert session.execute("FETCH 1 FROM jobs").fetchall() == [(1,)]
    session.execute("UPDATE cells SET value = 0 WHERE id = 1")
    assert list_unlocked_ids(observer) == [2]


def test_portal_with_a_row_limit_locks_only_its_rows(connect):
    session = connect(sslmode="disable")
    session.execute("BEGIN")
    messages = build_portal_messages("", "SELECT id FROM cells ORDER BY id FOR UPDATE SKIP LOCKED")
    assert list_integers(exchange_messages(session, *messages, build_execute_message("", 1))) == [1]
    assert list_unlocked_ids(connect()) == [2]


def test_with_query_locks_only_the_rows_that_are_read(connect):
    session = connect()
    session.execute("BEGIN")
    query = "WITH jobs AS (SELECT id FROM cells ORDER BY id FOR UPDATE SKIP LOCKED) SELECT id FROM jobs LIMIT 1"
    assert session.execute(query).fetchall() == [(1,)]
    assert list_unlocked_ids(connect()) == [2]


def test_locking_cursor_follows_other_sessions_and_skips_its_own_later_writes(connect):
    session = connect()
    session.execute("BEGIN; DECLARE jobs CURSOR FOR SELECT * FROM cells ORDER BY id FOR UPDATE")
    session.execute("UPDATE cells SET value = 11 WHERE id = 1")
    connect().execute("UPDATE cells SET id = 5, value = 21 WHERE id = 2")
    assert session.execute("FETCH ALL FROM jobs").fetchall() == [(5, 21)]


def test_cursors_keep_their_own_snapshots_and_writes(connect):
    session, writer = connect(), connect()
    session.execute("INSERT INTO cells SELECT n, 0 FROM generate_series(3, 3000) n; CREATE INDEX ON cells (value)")
    session.execute("BEGIN")
    expected_rows = {}
    for number in range(4):
        query = f"SELECT * FROM cells WHERE {'value >= 0' if number % 2 else 'id > 0'} ORDER BY id"
        expected_rows[number] = session.execute(query).fetchall()
        session.execute(f"DECLARE cursor_{number} CURSOR FOR {query}")
        assert (
            session.execute(f"FETCH {number + 1} FROM cursor_{number}").fetchall()
            == expected_rows[number][: number + 1]
        )
        session.execute("UPDATE cells SET value = value + 1 WHERE id % 2 = 0")
        session.execute(f"DELETE FROM cells WHERE id = {2000 + 2 * number}")
        writer.execute("UPDATE cells SET value = value + 1 WHERE id % 2 = 1")
        session.execute("SAVEPOINT s; DELETE FROM cells WHERE id % 2 = 0; ROLLBACK TO s")
    for number, rows in expected_rows.items():
        assert session.execute(f"FETCH ALL FROM cursor_{number}").fetchall() == rows[number + 1 :]


@pytest.mark.parametrize("has_sync", [False, True])
def test_portal_sees_the_state_at_its_bind(connect, has_sync):
    session = connect(sslmode="disable")
    session.execute("BEGIN")
    messages = build_portal_messages("early", "SELECT value FROM cells ORDER BY id")
    if has_sync:
        exchange_messages(session, *messages)
        messages = []
        connect().execute("UPDATE cells SET value = 0 WHERE id = 1")
    messages += [*build_portal_messages("", "DELETE FROM cells WHERE id = 2"), build_execute_message("")]
    assert list_integers(exchange_messages(session, *messages, build_execute_message("early"))) == [10, 20]


@pytest.mark.parametrize(
    ("change", "expected_value"),
    [
        ("UPDATE cells SET value = 11 WHERE id = 1", 10),
        ("UPDATE cells SET value = 11, code = 5 WHERE id = 1", 11),
        ("UPDATE cells SET value = 11, id = 0 WHERE id = 1", 11),
    ],
)
def test_key_share_returns_a_newer_row_only_if_a_key_changed(connect, executor, change, expected_value):
    connect().execute("ALTER TABLE cells ADD code int UNIQUE; DELETE FROM cells WHERE id = 2")
    holder, pending = start_waiting_statement(
        connect, executor, f"SELECT value FROM cells WHERE {WAIT_CONDITION} FOR KEY SHARE"
    )
    holder.execute(change)
    holder.execute("SELECT pg_advisory_unlock(7)")
    assert pending.result(60).fetchall() == [(expected_value,)]


def test_statement_reads_its_snapshot_of_a_key_that_it_has_reused(connect, executor):
    statement = (
        f"WITH added AS (INSERT INTO cells SELECT 2, 22 WHERE {WAIT_CONDITION} RETURNING id)"
        " SELECT (SELECT value FROM cells WHERE id = added.id) FROM added"
    )
    holder, pending = start_waiting_statement(connect, executor, statement)
    holder.execute("DELETE FROM cells WHERE id = 2")
    holder.execute("SELECT pg_advisory_unlock(7)")
    assert pending.result(60).fetchall() == [(20,)]


@pytest.mark.parametrize(
    "statement",
    ["CREATE OR REPLACE VIEW totals AS SELECT 2 AS total", "DROP VIEW totals", "ALTER VIEW totals RENAME TO t"],
)
def test_change_of_a_view_waits_for_its_readers(connect, statement):
    reader, changer = connect(), connect()
    changer.execute("CREATE OR REPLACE VIEW totals AS SELECT 1 AS total; SET lock_timeout = '50ms'")
    reader.execute("BEGIN; TABLE totals")
    with pytest.raises(errors.LockNotAvailable):
        changer.execute(statement)


def test_next_value_waits_for_a_restart_of_its_sequence(connect):
    changer, taker = connect(), connect()
    changer.execute("DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers")
    changer.execute("BEGIN; ALTER SEQUENCE numbers RESTART WITH 50")
    taker.execute("SET statement_timeout = '200ms'")
    with pytest.raises(errors.QueryCanceled):
        taker.execute("SELECT nextval('numbers')")
    changer.execute("COMMIT")
    assert connect().execute("SELECT nextval('numbers')").fetchone() == (50,)


@pytest.mark.parametrize("statement", ["INSERT INTO reused VALUES (2)", "UPDATE reused SET id = 2 WHERE id = 1"])
def test_repeatable_read_cannot_reuse_a_key_that_its_snapshot_has(cluster, statement):
    with cluster.connect_primary() as session, cluster.connect_primary() as deleter:
        deleter.execute("DROP TABLE IF EXISTS reused; CREATE TABLE reused (id int PRIMARY KEY)")
        deleter.execute("INSERT INTO reused VALUES (1), (2)")
        session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE reused")
        deleter.execute("DELETE FROM reused WHERE id = 2")
        with pytest.raises(errors.SerializationFailure):
            session.execute(statement)


def test_check_constraint_calls_a_routine(administrator):
    """AddressSanitizer reports it if the definition of the check reads a routine that it has freed."""
    administrator.execute("""
        CREATE FUNCTION is_positive(value int) RETURNS boolean LANGUAGE plpgsql AS 'BEGIN RETURN value > 0; END';
        CREATE TABLE checked (id int PRIMARY KEY CHECK (is_positive(id)))""")
    with pytest.raises(errors.CheckViolation):
        administrator.execute("INSERT INTO checked VALUES (0)")
