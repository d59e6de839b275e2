"""A transaction with temporary objects blocks only the DDL that could affect them."""

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.known_bugs import mark_known_bug
from support.sql_results import run_simple_query

CREATION = "BEGIN; CREATE TEMP TABLE scratch (id serial PRIMARY KEY, size int CHECK (size > 0)) ON COMMIT DROP"
ADDITIONS = [
    "CREATE TABLE invoices (id serial PRIMARY KEY)",
    "CREATE INDEX ON orders (status)",
    "CREATE VIEW order_ids AS SELECT id FROM orders",
    "CREATE FUNCTION get_one() RETURNS int LANGUAGE sql AS 'SELECT 1'",
    "GRANT SELECT ON orders TO PUBLIC",
    "TRUNCATE orders",
    "ALTER TABLE orders ADD note text",
    "CREATE TEMP TABLE scratch (id serial PRIMARY KEY)",
]
CHANGES = ["ALTER TABLE orders DROP note", "ALTER TYPE status ADD VALUE 'paid'", "DROP TYPE status CASCADE"]


@pytest.fixture
def sessions(connect):
    """A statement that waits for a lock fails."""
    connections = [connect(options="-c lock_timeout=1s") for _ in range(2)]
    connections[0].execute("""DROP TABLE IF EXISTS orders, invoices CASCADE; DROP TYPE IF EXISTS status CASCADE;
        DROP FUNCTION IF EXISTS get_one; CREATE TYPE status AS ENUM ('new');
        CREATE TABLE orders (id int PRIMARY KEY, status status); INSERT INTO orders VALUES (1, 'new')""")
    return connections


@pytest.mark.parametrize(
    "statements",
    [
        "SELECT",
        "DROP TABLE IF EXISTS missing",
        "TRUNCATE scratch; CREATE INDEX ON scratch (size); ALTER TABLE scratch ADD note text",
        "SAVEPOINT copy; CREATE TEMP TABLE copied (LIKE orders); ROLLBACK TO copy",
    ],
)
def test_temporary_table_blocks_no_ddl(sessions, statements):
    holder, other = sessions
    holder.execute(f"{CREATION}; {statements}; INSERT INTO scratch (size) VALUES (1)")
    for statement in ADDITIONS + CHANGES:
        other.execute(statement)
    holder.execute("INSERT INTO scratch (size) VALUES (2)")
    assert holder.execute("SELECT id, size FROM scratch ORDER BY id").fetchall() == [(1, 1), (2, 2)]
    other.execute("BEGIN; ALTER TABLE orders RENAME id TO code")
    holder.execute("COMMIT")
    other.execute("COMMIT")


@pytest.mark.parametrize("commit_order", [(0, 1), (1, 0)])
def test_objects_commit_in_any_order(sessions, commit_order):
    names = ["pg_temp.scratch", "invoices"]
    for session, name in zip(sessions, names, strict=True):
        session.execute(f"BEGIN; CREATE TABLE {name} (id serial PRIMARY KEY, code text UNIQUE)")
        session.execute(f"INSERT INTO {name} (code) VALUES ('{name}')")
    for index in commit_order:
        sessions[index].execute("COMMIT")
    for session, name in zip(sessions, names, strict=True):
        session.execute(f"INSERT INTO {name} (code) VALUES ('second')")
        assert session.execute(f"TABLE {name} ORDER BY id").fetchall() == [(1, name), (2, "second")]
        assert session.execute(f"SELECT id FROM {name} WHERE code = '{name}'").fetchall() == [(1,)]


def test_temporary_table_with_an_enum_blocks_no_additions(sessions):
    holder, other = sessions
    holder.execute("BEGIN; CREATE TEMP TABLE scratch (status status); INSERT INTO scratch VALUES ('new')")
    for statement in ADDITIONS:
        other.execute(statement)
    holder.execute("COMMIT")
    assert holder.execute("SELECT status::text FROM scratch").fetchall() == [("new",)]


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
@pytest.mark.parametrize(
    ("committed", "uncommitted"),
    [
        ("SELECT", "CREATE TEMP TABLE scratch (status status)"),
        ("SELECT", "CREATE TEMP VIEW scratch AS SELECT 'new'::status"),
        ("CREATE TEMP TABLE scratch (status status)", "DROP TABLE scratch; CREATE TEMP TABLE other (id int)"),
    ],
)
def test_drop_waits_for_uncommitted_dependent(sessions, committed, uncommitted):
    holder, other = sessions
    holder.execute(committed)
    holder.execute(f"BEGIN; {uncommitted}")
    assert run_simple_query(other, "DROP TYPE status CASCADE").sqlstate == "55P03"


@pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
def test_drop_of_a_role_waits_for_its_uncommitted_table(sessions):
    holder, other = sessions
    other.execute("CREATE ROLE scratch_owner")
    holder.execute(f"SET ROLE scratch_owner; {CREATION}")
    assert run_simple_query(other, "DROP ROLE scratch_owner").sqlstate == "55P03"
    holder.execute("ROLLBACK")
    other.execute("DROP ROLE scratch_owner")


def wait_until_blocked(observer, session):
    query = f"SELECT cardinality(pg_blocking_pids({session.info.backend_pid}))"
    wait_until(lambda: observer.execute(query).fetchone()[0], "the statement waits")


def test_temporary_table_passes_blocked_ddl(sessions, connect, executor):
    holder, other = sessions
    holder.execute("BEGIN; CREATE TABLE invoices (id int); LOCK orders")
    migrator = connect()
    pending = executor.submit(migrator.execute, "DROP TYPE status CASCADE")
    wait_until_blocked(holder, migrator)
    other.execute(f"{CREATION}; COMMIT")
    holder.execute("COMMIT")
    pending.result()


def test_temporary_copy_waits_for_truncation_of_its_source(sessions, executor):
    copier, other = sessions
    other.execute("BEGIN; TRUNCATE orders; INSERT INTO orders VALUES (2)")
    copier.execute("SET lock_timeout = 0")
    pending = executor.submit(copier.execute, "CREATE TEMP TABLE scratch AS SELECT id FROM orders")
    wait_until_blocked(other, copier)
    other.execute("COMMIT")
    pending.result()
    assert copier.execute("TABLE scratch").fetchall() == [(2,)]


@pytest.mark.parametrize("creation", ["TABLE scratch (LIKE orders)", "VIEW scratch AS SELECT * FROM orders"])
def test_temporary_relation_locks_its_source(sessions, creation):
    holder, other = sessions
    holder.execute(f"BEGIN; CREATE TEMP {creation}")
    assert run_simple_query(other, "ALTER TABLE orders ADD note text").sqlstate == "55P03"


ONLINE_BUILD_LOCK = mark_known_bug("an online build locks the schema as for a permanent table", errors.LockNotAvailable)


@pytest.mark.parametrize("connect", [pytest.param("sidedb", marks=ONLINE_BUILD_LOCK), "postgres"], indirect=True)
def test_index_of_a_large_temporary_table_waits_for_no_ddl(sessions):
    builder, other = sessions
    builder.execute("CREATE TEMP TABLE scratch AS SELECT generate_series(1, 25000) AS id")
    other.execute("BEGIN; CREATE TABLE invoices (id int)")
    builder.execute("CREATE INDEX ON scratch (id)")
    assert builder.execute("SELECT count(*) FROM pg_indexes WHERE tablename = 'scratch'").fetchone() == (1,)
