"""DDL that other nodes execute follows the pipeline and the settings of its session."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.sql_results import run_pipeline, run_simple_query

ROW_COUNT = 21_000


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        connection.execute(f"""DROP TABLE IF EXISTS events, others; CREATE TABLE others (id int PRIMARY KEY);
            CREATE TABLE events (id int PRIMARY KEY, code int, created timestamptz DEFAULT '2024-01-01 23:30+00');
            INSERT INTO events SELECT i, i FROM generate_series(1, {ROW_COUNT}) i""")
        yield connection


def list_indexes(connection):
    query = "SELECT indexname FROM pg_indexes WHERE tablename = 'events' AND indexname <> 'events_pkey' ORDER BY 1"
    return [name for (name,) in connection.execute(query)]


def test_pipeline_keeps_each_index(primary):
    assert run_pipeline(primary, ["CREATE UNIQUE INDEX a ON events (code)", "CREATE INDEX b ON events (id)"]) is None
    assert list_indexes(primary) == ["a", "b"]
    with pytest.raises(errors.UniqueViolation):
        primary.execute("INSERT INTO events VALUES (0, 1)")


def test_concurrent_statement_must_start_its_pipeline(primary, postgres):
    with postgres.connect() as reference:
        reference.execute("CREATE TABLE events (code int)")
        for server in (reference, primary):
            assert run_pipeline(server, ["SELECT 1", "CREATE INDEX CONCURRENTLY a ON events (code)"]) == "25001"
            assert run_pipeline(server, ["CREATE INDEX CONCURRENTLY b ON events (code)", "SELECT 1"]) is None
            assert run_pipeline(server, ["CREATE INDEX c ON events (code)", "DROP INDEX CONCURRENTLY b"]) == "25001"
            assert list_indexes(server) == ["b"]


def test_concurrent_statements_commit_within_their_pipeline(primary, postgres):
    statements = ["DROP INDEX CONCURRENTLY IF EXISTS a", "CREATE INDEX CONCURRENTLY a ON events (code)", "SELECT 1 / 0"]
    with postgres.connect() as reference:
        reference.execute("DROP TABLE IF EXISTS events; CREATE TABLE events (code int)")
        for server in (reference, primary):
            assert run_pipeline(server, statements) == "22012"
            assert list_indexes(server) == ["a"]
        reference.execute("DROP TABLE events")
    # PostgreSQL leaves the last step of a build uncommitted, and so refuses this pipeline.
    assert run_pipeline(primary, ["CREATE UNIQUE INDEX CONCURRENTLY b ON events (code)", *statements]) == "22012"
    assert list_indexes(primary) == ["a", "b"]
    assert run_simple_query(primary, "INSERT INTO events VALUES (0, 1)").sqlstate == "23505"


def test_large_pipeline_fails_after_index_build_beside_open_writer(cluster, primary):
    with cluster.connect_primary(autocommit=False) as writer:
        # BEGIN keeps the pipeline's transaction open after its Sync.
        assert run_pipeline(primary, ["CREATE UNIQUE INDEX ON events (code)", "BEGIN"]) is None
        writer.execute("UPDATE events SET code = 0 WHERE id = 1")
        with pytest.raises(errors.UniqueViolation):
            primary.execute("INSERT INTO others SELECT i % 2000 FROM generate_series(0, 2000) i")
        primary.execute("ROLLBACK")
        writer.execute("UPDATE events SET code = 2 WHERE id = 3")
    assert list_indexes(primary) == []


def test_canceled_unique_index_accepts_duplicates_while_schema_is_locked(cluster, primary):
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_primary(autocommit=False) as writer,
        cluster.connect_primary() as migration,
    ):
        writer.execute("UPDATE events SET code = 0 WHERE id = 1")
        build = executor.submit(primary.execute, "CREATE UNIQUE INDEX ON events (code)")
        insertion = "INSERT INTO events VALUES (-1, -1), (-2, -1)"
        wait_until(
            lambda: run_simple_query(migration, f"{insertion}; ROLLBACK").sqlstate == "23505", "the index is pending"
        )
        assert migration.execute("INSERT INTO events VALUES (-3, -3), (-4, -3) ON CONFLICT DO NOTHING").rowcount == 1
        migration.execute("BEGIN; COMMENT ON TABLE others IS 'changed'")
        primary.cancel()
        assert isinstance(build.exception(), errors.QueryCanceled)
        primary.execute(insertion)
        assert primary.execute("INSERT INTO events VALUES (-4, -3) ON CONFLICT DO NOTHING").rowcount == 1
        writer.commit()
        migration.execute("ALTER TABLE events ADD note text; COMMIT")


@pytest.mark.parametrize("lock_timeout_ms", [0, 50])
def test_concurrent_drop_ends_beside_overlapping_transactions(cluster, primary, lock_timeout_ms):
    primary.execute(f"CREATE UNIQUE INDEX codes ON events (code); SET lock_timeout = {lock_timeout_ms}")
    with (
        ThreadPoolExecutor() as executor,
        cluster.connect_primary(autocommit=False) as reader,
        cluster.connect_primary(autocommit=False) as writer,
    ):
        reader.execute("DECLARE by_code CURSOR FOR SELECT code FROM events WHERE code > 0 ORDER BY code; FETCH by_code")
        drop = executor.submit(primary.execute, "DROP INDEX CONCURRENTLY codes")
        wait_until(lambda: list_indexes(writer) == [], "no new query uses the index", timeout=30)
        if lock_timeout_ms:
            assert isinstance(drop.exception(), errors.LockNotAvailable)
        assert len(reader.execute("FETCH ALL by_code").fetchall()) == ROW_COUNT - 1
        assert writer.execute("INSERT INTO events VALUES (0, 1) ON CONFLICT DO NOTHING").rowcount == 0
        transactions = [reader, writer]

        def replace_open_transaction():
            transactions[1].execute("DELETE FROM events WHERE id = 0")
            transactions[0].commit()
            transactions.reverse()
            return drop.done() and run_simple_query(primary, "UPDATE events SET code = 1 WHERE id = 2").sqlstate is None

        wait_until(replace_open_transaction, "duplicates are accepted", timeout=30)
        assert lock_timeout_ms or drop.exception() is None


def test_check_is_validated_with_session_settings(primary):
    notices = []
    primary.add_notice_handler(lambda notice: notices.append(notice.message_primary))
    primary.execute("ALTER TABLE events ADD CONSTRAINT in_utc CHECK (created = '2024-01-01 23:30') NOT VALID")
    for zone in ("'Europe/Berlin'", "3"):
        primary.execute(f"SET TIME ZONE {zone}")
        with pytest.raises(errors.CheckViolation):
            primary.execute("ALTER TABLE events ADD CHECK (created::date = '2024-01-01')")
        primary.execute("ALTER TABLE events ADD CHECK (created::date = '2024-01-02')")
    assert notices == [], "a scan worker validates these"
    primary.execute("ALTER TABLE events VALIDATE CONSTRAINT in_utc")
    primary.execute("SET application.minimum = 2")
    with pytest.raises(errors.CheckViolation):
        primary.execute("ALTER TABLE events ADD CHECK (code >= current_setting('application.minimum', true)::int)")


def test_loaders_cast_in_session_time_zone(primary):
    primary.execute("SET TimeZone = 'Europe/Oslo'; SET sidedb.statement_row_budget = 1000")
    primary.execute("ALTER TABLE events ALTER created TYPE timestamp")
    assert primary.execute("SELECT created::text FROM events WHERE id = 1").fetchone() == ("2024-01-02 00:30:00",)
