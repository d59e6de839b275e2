"""Isolation, lock waits and cancellation. Every test also runs on PostgreSQL, which validates its expectations."""

import contextlib
import random

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until
from support.sql_results import run_simple_query


def read_cells(connection):
    return connection.execute("SELECT id, value FROM cells ORDER BY id").fetchall()


def is_row_locked(connection, row_id):
    return not connection.execute("SELECT 1 FROM cells WHERE id = %s FOR UPDATE SKIP LOCKED", [row_id]).fetchall()


def start_blocked_statement(connect, executor, statement):
    """Starts a statement that locks row 1 and then waits for row 2. Returns once it has taken its snapshot."""
    session, observer = connect(), connect()
    # The observer locks row 1 for moments, so the statement must be one that waits.
    pending = executor.submit(session.execute, statement)
    wait_until(lambda: is_row_locked(observer, 1), "the statement has locked row 1")
    return session, pending


def test_read_committed_sees_each_commit_but_nothing_uncommitted(connect):
    reader, writer = connect(), connect()
    reader.execute("BEGIN")
    writer.execute("BEGIN; UPDATE cells SET value = 11 WHERE id = 1; INSERT INTO cells VALUES (3, 30)")
    assert read_cells(reader) == [(1, 10), (2, 20)]
    writer.execute("COMMIT")
    assert read_cells(reader) == [(1, 11), (2, 20), (3, 30)]


@pytest.mark.parametrize(
    ("concurrent_change", "expected_cells"),
    [
        ("UPDATE cells SET value = 25 WHERE id = 2", [(1, 11), (2, 26)]),
        ("UPDATE cells SET value = 99 WHERE id = 2", [(1, 11), (2, 99)]),
        ("DELETE FROM cells WHERE id = 2", [(1, 11)]),
        ("DELETE FROM cells WHERE id = 2; INSERT INTO cells VALUES (2, 30)", [(1, 11), (2, 30)]),
        ("UPDATE cells SET id = 5 WHERE id = 2", [(1, 11), (5, 21)]),
        ("UPDATE cells SET id = 5, value = 99 WHERE id = 2", [(1, 11), (5, 99)]),
        ("UPDATE cells SET id = 5 WHERE id = 2; UPDATE cells SET id = 6 WHERE id = 5", [(1, 11), (6, 21)]),
        ("UPDATE cells SET id = 5 WHERE id = 2; UPDATE cells SET id = 2 WHERE id = 5", [(1, 11), (2, 21)]),
        ("UPDATE cells SET id = 5 WHERE id = 2; INSERT INTO cells VALUES (2, 30)", [(1, 11), (2, 30), (5, 21)]),
        ("UPDATE cells SET id = 5 WHERE id = 2; DELETE FROM cells WHERE id = 5", [(1, 11)]),
        (
            "UPDATE cells SET id = 5 WHERE id = 2; INSERT INTO cells VALUES (2, 30);"
            "UPDATE cells SET id = 6 WHERE id = 2",
            [(1, 11), (5, 21), (6, 30)],
        ),
    ],
)
def test_read_committed_update_rechecks_the_newest_row(connect, executor, concurrent_change, expected_cells):
    holder = connect()
    holder.execute(f"BEGIN; {concurrent_change}")
    _, pending = start_blocked_statement(connect, executor, "UPDATE cells SET value = value + 1 WHERE value < 50")
    holder.execute("COMMIT")
    pending.result()
    assert read_cells(holder) == expected_cells


LATERAL_LOOKUP = "(SELECT o.id + c.value AS total FROM cells o WHERE o.value {} c.value) s"
RECHECKED_STATEMENTS = [
    "UPDATE cells SET value = -value WHERE (id, value) IN ((1, 10), (2, 20), (2, 25)) RETURNING *",
    "DELETE FROM cells WHERE (id, value) IN ((1, 10), (2, 20), (1, 25)) RETURNING *",
    *(
        f"SELECT * FROM cells c {joins} FOR UPDATE OF c"
        for joins in [
            "WHERE id = 1 AND value = 10 OR id = 2 AND value = 20 OR id = 2 AND value = 25 ORDER BY id",
            ", LATERAL (SELECT value - 5 AS rest) s ORDER BY rest",
            ", LATERAL (SELECT value - 5 AS rest) s, LATERAL (VALUES (rest * 2)) v (total) WHERE total < 35",
            ", LATERAL (SELECT * FROM (SELECT value + 1 AS a) i WHERE a > 0) s",
            ", LATERAL (SELECT value - 5 OFFSET 0) s",
            "LEFT JOIN LATERAL (SELECT 1 AS flag WHERE value > 22) s ON true",
            "LEFT JOIN LATERAL (SELECT 1 AS flag WHERE value < 22) s ON true",
            *(f", LATERAL {LATERAL_LOOKUP.format(symbol)} ORDER BY value" for symbol in ("=", "<=")),
            *(f"LEFT JOIN LATERAL {LATERAL_LOOKUP.format(symbol)} ON true" for symbol in ("=", "<=", ">")),
            *(
                f"LEFT JOIN (cells o {join} ON true) ON o.id = c.id + 10 OR c.value = 25"
                for join in ("JOIN LATERAL (VALUES (c.value)) s", "LEFT JOIN LATERAL (SELECT c.value) s")
            ),
            ", LATERAL (SELECT c.value, b.id FROM cells a LEFT JOIN cells b ON b.value = c.value) s",
            "LEFT JOIN LATERAL (SELECT c.value FROM cells o WHERE o.value IS NULL) s ON true",
        ]
    ),
]


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
@pytest.mark.parametrize("statement", RECHECKED_STATEMENTS)
def test_read_committed_rechecks_row_lists_and_restarts_for_lateral_subqueries(connect, postgres, executor, statement):
    def run_beside_update(open_session):
        holder = open_session()
        holder.execute("BEGIN; UPDATE cells SET value = 25 WHERE id = 2")
        _, pending = start_blocked_statement(open_session, executor, statement)
        holder.execute("COMMIT")
        return sorted(pending.result().fetchall(), key=str)

    with contextlib.ExitStack() as stack:
        stack.enter_context(postgres.connect()).execute(
            "DROP TABLE IF EXISTS cells CASCADE; CREATE TABLE cells (id, value) AS VALUES (1, 10), (2, 20)"
        )
        expected_rows = run_beside_update(lambda: stack.enter_context(postgres.connect()))
        if "LATERAL" in statement:
            expected_rows = sorted(stack.enter_context(postgres.connect()).execute(statement).fetchall(), key=str)
        assert run_beside_update(connect) == expected_rows


@pytest.mark.parametrize(
    ("statement", "expected_rows"),
    [
        ("UPDATE cells SET value = value + 1 RETURNING *", [(1, 11), (2, 21), (4, 41), (7, 31)]),
        ("DELETE FROM cells WHERE id < 7 RETURNING *", [(1, 10), (2, 20), (4, 40)]),
        ("SELECT * FROM cells FOR UPDATE", [(1, 10), (2, 20), (4, 40), (7, 30)]),
    ],
)
def test_read_committed_follows_rows_through_several_commits(connect, executor, statement, expected_rows):
    holder, writer = connect(), connect()
    writer.execute("INSERT INTO cells VALUES (3, 30), (5, 40)")
    holder.execute("BEGIN; SELECT * FROM cells WHERE id = 2 FOR UPDATE")
    _, pending = start_blocked_statement(connect, executor, statement)
    for old_id, new_id in [(3, 6), (5, 3), (6, 7), (3, 4)]:
        writer.execute("UPDATE cells SET id = %s WHERE id = %s", [new_id, old_id])
    writer.execute("INSERT INTO cells VALUES (3, 0); SELECT pg_sleep(0.2)")
    holder.execute("COMMIT")
    assert sorted(pending.result().fetchall()) == expected_rows


@pytest.mark.parametrize(
    "statement",
    [
        "UPDATE cells SET value = 0 WHERE id = 1",
        "DELETE FROM cells WHERE id = 2",
        "SELECT * FROM cells WHERE id = 1 FOR UPDATE",
        "INSERT INTO cells VALUES (3, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO cells VALUES (1, 0) ON CONFLICT DO NOTHING",
        "INSERT INTO cells VALUES (3, 0) ON CONFLICT (id) DO UPDATE SET value = 0",
    ],
)
def test_repeatable_read_keeps_its_snapshot_and_refuses_newer_rows(connect, statement):
    reader, writer = connect(), connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    writer.execute("UPDATE cells SET value = 11 WHERE id = 1; DELETE FROM cells WHERE id = 2")
    writer.execute("INSERT INTO cells VALUES (3, 30)")
    assert read_cells(reader) == [(1, 10), (2, 20)]
    with pytest.raises(errors.SerializationFailure):
        reader.execute(statement)


def test_repeatable_read_reports_a_duplicate_key_outside_its_snapshot(connect):
    first, second = connect(), connect()
    first.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    second.execute("INSERT INTO cells VALUES (3, 30)")
    with pytest.raises(errors.UniqueViolation):
        first.execute("INSERT INTO cells VALUES (3, 0)")


def test_repeatable_read_finds_rows_despite_an_index_newer_than_its_snapshot(connect):
    reader, writer = connect(), connect()
    reader.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    writer.execute("UPDATE cells SET value = 21 WHERE id = 2; CREATE INDEX ON cells (value)")
    assert reader.execute("SELECT id FROM cells WHERE value = 20").fetchall() == [(2,)]


def test_locked_rows_are_skipped_refused_or_waited_for_with_a_timeout(connect):
    holder, other = connect(), connect()
    holder.execute("BEGIN; SELECT * FROM cells WHERE id = 1 FOR UPDATE")
    assert other.execute("SELECT id FROM cells ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED").fetchall() == [(2,)]
    with pytest.raises(errors.LockNotAvailable):
        other.execute("SELECT * FROM cells FOR UPDATE NOWAIT")
    for statement in ["DELETE FROM cells", "DROP TABLE cells"]:
        with pytest.raises(errors.LockNotAvailable):
            other.execute(f"SET LOCAL lock_timeout = 20; {statement}")
    with pytest.raises(errors.QueryCanceled):
        other.execute("SET LOCAL statement_timeout = 50; DELETE FROM cells")
    assert read_cells(other) == [(1, 10), (2, 20)]


def test_deadlock_fails_exactly_one_transaction(connect, executor):
    sessions = {1: connect(), 2: connect()}
    for row_id, session in sessions.items():
        session.execute(f"BEGIN; UPDATE cells SET value = {row_id} WHERE id = {row_id}")
    pending = {
        row_id: executor.submit(session.execute, f"UPDATE cells SET value = {row_id} WHERE id = {3 - row_id}; COMMIT")
        for row_id, session in sessions.items()
    }
    (victim,) = [row_id for row_id, future in pending.items() if future.exception()]
    assert isinstance(pending[victim].exception(), errors.DeadlockDetected)
    assert read_cells(connect()) == [(1, 3 - victim), (2, 3 - victim)]


def test_cancel_request_ends_a_lock_wait_and_releases_the_locks(connect, executor):
    holder = connect()
    holder.execute("BEGIN; SELECT * FROM cells WHERE id = 2 FOR UPDATE")
    session, pending = start_blocked_statement(connect, executor, "UPDATE cells SET value = 0")
    session.cancel()
    assert isinstance(pending.exception(), errors.QueryCanceled)
    assert session.execute("SELECT value FROM cells WHERE id = 1 FOR UPDATE").fetchall() == [(10,)]


def test_statement_timeout_ends_a_sleep(connect):
    with pytest.raises(errors.QueryCanceled):
        connect().execute("SET statement_timeout = 50; SELECT pg_sleep(3600)")


def test_concurrent_upserts_lose_no_increment(connect, executor):
    def increment_cells(session):
        for _ in range(100):
            session.execute("INSERT INTO cells VALUES (3, 1) ON CONFLICT (id) DO UPDATE SET value = cells.value + 1")

    list(executor.map(increment_cells, [connect() for _ in range(4)]))
    assert read_cells(connect())[-1] == (3, 400)


def test_prepared_statement_follows_schema_changes_of_other_sessions(connect):
    session, other = connect(), connect()
    query = "SELECT * FROM cells WHERE value = 20"
    assert session.execute(query, prepare=True).fetchall() == [(2, 20)]
    other.execute("DROP TABLE cells; CREATE TABLE cells (id int, value int); INSERT INTO cells VALUES (7, 20)")
    assert session.execute(query, prepare=True).fetchall() == [(7, 20)]
    other.execute("DROP TABLE cells; CREATE TABLE cells (id text, value int)")
    with pytest.raises(errors.FeatureNotSupported, match="cached plan must not change result type"):
        session.execute(query, prepare=True)


def test_error_in_a_pipeline_rolls_back_everything_since_the_last_sync(connect):
    session = connect()
    with pytest.raises(psycopg.IntegrityError), session.pipeline() as pipeline:
        session.execute("INSERT INTO cells VALUES (%s, 0)", [3])
        pipeline.sync()
        for row_id in (4, 1, 5):
            session.execute("INSERT INTO cells VALUES (%s, 0)", [row_id])
    assert read_cells(session) == [(1, 10), (2, 20), (3, 0)]


LIMITS = "(VALUES (1, 50), (2, 22), (2, 30)) l (id, maximum)"


@pytest.mark.parametrize(
    ("statement", "expected_rows"),
    [
        (
            f"SELECT value, maximum FROM cells c JOIN {LIMITS} ON l.id = c.id AND value < maximum FOR UPDATE",
            [(10, 50), (25, 30)],
        ),
        (
            f"SELECT value, maximum FROM cells c LEFT JOIN {LIMITS} ON l.id = c.id AND value < maximum FOR UPDATE OF c",
            [(10, 50), (25, 30), (25, None)],
        ),
        ("SELECT a.value, b.value FROM cells a JOIN cells b USING (id, value) FOR UPDATE", [(10, 10), (25, 25)]),
        ("SELECT id, value + 1 FROM cells ORDER BY 2 FOR UPDATE", [(1, 11), (2, 26)]),
        (
            f"""UPDATE cells c SET value = value + maximum FROM {LIMITS} WHERE l.id = c.id AND value < maximum
                RETURNING c.*""",
            [(1, 60), (2, 55)],
        ),
        (
            "UPDATE cells c SET value = value + (SELECT value FROM cells WHERE id = c.id) RETURNING *",
            [(1, 20), (2, 45)],
        ),
        (
            "DELETE FROM cells c WHERE EXISTS (SELECT FROM cells WHERE id = c.id AND value = c.value) RETURNING *",
            [(1, 10)],
        ),
    ],
)
def test_join_rechecks_the_locked_row_against_the_same_joined_rows(connect, executor, statement, expected_rows):
    writer = connect()
    writer.execute("BEGIN; UPDATE cells SET value = 25 WHERE id = 2")
    _, pending = start_blocked_statement(connect, executor, statement)
    writer.execute("COMMIT")
    assert sorted(pending.result().fetchall(), key=repr) == expected_rows


def test_workers_claim_each_job_once(connect, executor):
    connect().execute("INSERT INTO cells SELECT i, 0 FROM generate_series(3, 202) i")
    statement = """WITH job AS (SELECT id FROM cells WHERE value = 0 ORDER BY id FOR UPDATE SKIP LOCKED LIMIT 1)
        UPDATE cells SET value = 1 FROM job WHERE cells.id = job.id RETURNING job.id"""

    def claim_jobs(connection):
        return [job_id for (job_id,) in iter(lambda: connection.execute(statement).fetchone(), None)]

    claims = executor.map(claim_jobs, [connect() for _ in range(4)])
    assert sorted(job_id for job_ids in claims for job_id in job_ids) == list(range(3, 203))


def is_refused(connection, statement):
    try:
        connection.execute(f"BEGIN; SET LOCAL lock_timeout = 200; {statement}")
    except errors.LockNotAvailable:
        return True
    finally:
        connection.execute("ROLLBACK")
    return False


def list_conflicts(connect, held_statements, requested_statements):
    """One string per held lock, with an X for each request that it blocks."""
    holder, other = connect(), connect()
    conflicts = []
    for statement in held_statements:
        holder.execute(f"BEGIN; {statement}")
        conflicts.append("".join("X" if is_refused(other, request) else "." for request in requested_statements))
        holder.execute("ROLLBACK")
    return conflicts


def test_row_lock_modes_conflict(connect):
    modes = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
    requests = [f"SELECT * FROM cells WHERE id = 1 FOR {mode} NOWAIT" for mode in modes]
    assert list_conflicts(connect, requests, requests) == ["...X", "..XX", ".XXX", "XXXX"]
    writes = [
        "UPDATE cells SET value = 0",
        "UPDATE cells SET id = id",
        "UPDATE cells SET id = -id",
        "DELETE FROM cells",
    ]
    assert list_conflicts(connect, writes, requests) == [".XXX", ".XXX", "XXXX", "XXXX"]


def test_table_lock_modes_conflict(connect):
    conflicts_by_mode = {
        "ACCESS SHARE": ".......X",
        "ROW SHARE": "......XX",
        "ROW EXCLUSIVE": "....XXXX",
        "SHARE UPDATE EXCLUSIVE": "...XXXXX",
        "SHARE": "..XX.XXX",
        "SHARE ROW EXCLUSIVE": "..XXXXXX",
        "EXCLUSIVE": ".XXXXXXX",
        "ACCESS EXCLUSIVE": "XXXXXXXX",
    }
    requests = [f"LOCK cells IN {mode} MODE NOWAIT" for mode in conflicts_by_mode]
    expected = list(conflicts_by_mode.values())
    assert list_conflicts(connect, requests, requests) == expected
    statements = ["SELECT * FROM cells", "SELECT * FROM cells FOR SHARE", "DELETE FROM cells"]
    assert list_conflicts(connect, statements, requests) == expected[:3]


@pytest.mark.parametrize("ending", ["ROLLBACK TO a", "SELECT 1 / 0"])
def test_savepoint_releases_only_its_own_locks(connect, ending):
    holder, other = connect(), connect()
    holder.execute("BEGIN; SELECT pg_advisory_xact_lock(1) FROM cells WHERE id = 1 FOR SHARE; SAVEPOINT a")
    holder.execute("DELETE FROM cells; LOCK cells; SELECT pg_advisory_xact_lock(2), pg_advisory_lock(3)")
    with contextlib.suppress(errors.DivisionByZero):
        holder.execute(ending)
    assert not is_refused(other, "SELECT * FROM cells FOR SHARE NOWAIT")
    assert [is_row_locked(other, row_id) for row_id in (1, 2)] == [True, False]
    attempts = [other.execute(f"SELECT pg_try_advisory_xact_lock({key})").fetchone()[0] for key in (1, 2, 3)]
    assert attempts == [False, True, False]
    holder.execute("ROLLBACK; SELECT pg_advisory_unlock_all()")


def test_advisory_lock_waits_for_every_sharer(connect, executor):
    first, second, waiter = connect(), connect(), connect()
    for sharer in (first, second):
        sharer.execute("SELECT pg_advisory_lock_shared(4, 5)")
    first.close()
    assert is_refused(waiter, "SELECT pg_advisory_lock(4, 5)")
    pending = executor.submit(waiter.execute, "SELECT pg_advisory_lock(4, 5)")
    second.execute("SELECT pg_advisory_unlock_shared(4, 5)")
    pending.result()
    assert second.execute("SELECT pg_try_advisory_lock_shared(4, 5)").fetchone() == (False,)


def test_deadlock_through_an_advisory_lock_is_detected(connect, executor):
    statements = ["SELECT pg_advisory_xact_lock(6)", "DELETE FROM cells"]
    sessions = [connect(), connect()]
    for session, statement in zip(sessions, statements, strict=True):
        session.execute(f"BEGIN; {statement}")
    pending = [executor.submit(sessions[i].execute, statements[1 - i]) for i in (0, 1)]
    assert {type(future.exception()) for future in pending} == {errors.DeadlockDetected, type(None)}


@pytest.mark.parametrize(
    ("statements", "expected_sqlstate"),
    [
        ("SET transaction_timeout = 500; BEGIN", "25P04"),
        ("SET idle_in_transaction_session_timeout = 50; BEGIN", "25P03"),
        ("SET idle_session_timeout = 50", "57P05"),
    ],
)
def test_timeout_ends_the_session(connect, statements, expected_sqlstate):
    session = connect()
    sqlstates = []
    session.add_notice_handler(lambda notice: sqlstates.append(notice.sqlstate))
    try:
        session.execute(f"SELECT pg_advisory_lock(7); {statements}")
        connect().execute("SELECT pg_advisory_xact_lock(7)")
        session.execute("SELECT 1")
    except psycopg.Error as error:
        sqlstates.append(error.sqlstate)
    assert expected_sqlstate in sqlstates


def test_cursor_keeps_the_snapshot_of_its_declaration(connect):
    with connect().cursor("cell_cursor", withhold=True) as cursor:
        cursor.execute("SELECT * FROM cells WHERE id > %s ORDER BY id", [0])
        connect().execute("DELETE FROM cells")
        assert list(cursor) == [(1, 10), (2, 20)]


@pytest.mark.parametrize("has_index", [False, True])
@pytest.mark.parametrize(
    ("condition", "first_write", "second_write"),
    [
        ("id IN (1, 2)", "UPDATE cells SET value = 0 WHERE id = 1", "UPDATE cells SET value = 0 WHERE id = 2"),
        ("value > 0", "DELETE FROM cells WHERE id = 1", "DELETE FROM cells WHERE id = 2"),
        ("value = 30", "INSERT INTO cells VALUES (3, 30)", "INSERT INTO cells VALUES (4, 30)"),
        ("value = 30", "UPDATE cells SET value = 30 WHERE id = 1", "UPDATE cells SET value = 30 WHERE id = 2"),
        ("id = 3", "INSERT INTO cells VALUES (3, 30)", "INSERT INTO cells VALUES (3, 31)"),
    ],
)
def test_serializable_refuses_write_skew(connect, has_index, condition, first_write, second_write):
    first, second = connect(), connect()
    if has_index:
        first.execute("CREATE INDEX ON cells (value)")
    for session in (first, second):
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SAVEPOINT a")
        session.execute(f"SELECT * FROM cells WHERE {condition}; ROLLBACK TO a")
    first.execute(f"{first_write}; COMMIT")
    with pytest.raises(errors.SerializationFailure):
        second.execute(f"{second_write}; COMMIT")


def test_serializable_refuses_the_read_only_anomaly(connect):
    withdrawal, deposit, report = connect(), connect(), connect()
    withdrawal.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM cells")
    deposit.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; UPDATE cells SET value = 40 WHERE id = 2; COMMIT")
    report.execute("BEGIN ISOLATION LEVEL SERIALIZABLE READ ONLY")
    assert read_cells(report) == [(1, 10), (2, 40)]
    report.execute("COMMIT")
    with pytest.raises(errors.SerializationFailure):
        withdrawal.execute("UPDATE cells SET value = -25 WHERE id = 1; COMMIT")


def test_serializable_transactions_keep_an_invariant_across_rows(connect, executor):
    """Each transaction leaves one or two rows with a value, given that it found one or two."""
    connect().execute("CREATE INDEX ON cells (value)")

    def change_cells(client_index, session):
        generator = random.Random(client_index)
        commit_count = 0
        while commit_count < 40:
            value = generator.choice([10, 20])
            try:
                session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE")
                rows = session.execute("SELECT id FROM cells WHERE value = %s", [value]).fetchall()
                assert len(rows) in (1, 2)
                if len(rows) == 2:
                    session.execute("DELETE FROM cells WHERE id = %s", generator.choice(rows))
                else:
                    session.execute("INSERT INTO cells VALUES (%s, %s)", [100 * client_index + commit_count + 3, value])
                session.execute("COMMIT")
                commit_count += 1
            except errors.SerializationFailure:
                session.execute("ROLLBACK")

    list(executor.map(change_cells, range(6), [connect() for _ in range(6)]))
    values = [value for _, value in read_cells(connect())]
    assert {values.count(10), values.count(20)} <= {1, 2}


def test_statement_behind_ddl_has_the_new_columns(connect, executor):
    holder, observer, reader = connect(), connect(), connect()
    holder.execute("BEGIN; ALTER TABLE cells ADD extra int DEFAULT 5, ALTER value TYPE text")
    statement = "SELECT pg_advisory_xact_lock(8); UPDATE cells SET value = '007' WHERE id = 1 RETURNING *"
    pending = executor.submit(run_simple_query, reader, statement)
    wait_until(lambda: not observer.execute("SELECT pg_try_advisory_xact_lock(8)").fetchone()[0], "the query runs")
    holder.execute("COMMIT")
    assert pending.result().rows == [(b"1", b"007", b"5")]


def test_snapshot_is_complete_after_the_transaction_rebuilds_an_index(connect):
    migrator, writer = connect(), connect()
    writer.execute("ALTER TABLE cells ALTER value SET NOT NULL; CREATE INDEX ON cells (value)")
    migrator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1")
    writer.execute("UPDATE cells SET value = 11 WHERE id = 1")
    migrator.execute("ALTER TABLE cells ALTER value DROP NOT NULL")
    assert migrator.execute("SELECT id FROM cells WHERE value = 10").fetchall() == [(1,)]


def test_unique_value_that_was_read_as_free_is_a_serialization_failure(connect):
    first, second = connect(), connect()
    first.execute("ALTER TABLE cells ADD UNIQUE (value)")
    for session in (first, second):
        session.execute("BEGIN ISOLATION LEVEL SERIALIZABLE; SELECT * FROM cells WHERE value = 30")
    first.execute("INSERT INTO cells VALUES (3, 30); COMMIT")
    with pytest.raises(errors.SerializationFailure):
        second.execute("INSERT INTO cells VALUES (4, 30)")
