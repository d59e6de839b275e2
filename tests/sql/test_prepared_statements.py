"""What prepared statements and portals keep. Every test also runs on PostgreSQL, which validates its expectations."""

import pytest
from psycopg import errors
from support.sql_results import run_prepared_statement

# More than the primary's event loops, each of which has its own statement cache.
CONNECTION_COUNT = 4


def test_new_sessions_infer_parameter_types_from_the_current_schema(connect):
    statement = b"UPDATE cells SET value = $1 WHERE id = 1 RETURNING value::text || ''"
    old_sessions = [connect() for _ in range(CONNECTION_COUNT)]
    for session in old_sessions:
        session.pgconn.prepare(b"old", statement)
    connect().execute("ALTER TABLE cells ALTER value TYPE text")
    for session in old_sessions:
        assert session.pgconn.exec_prepared(b"old", [b"007"]).get_value(0, 0) == b"7"
    for _ in range(CONNECTION_COUNT):
        assert run_prepared_statement(connect(), statement.decode(), ["007"]).rows == [(b"007",)]


def test_another_search_path_does_not_hide_a_schema_change(connect):
    session = connect()
    session.execute("CREATE SCHEMA tenant; CREATE TABLE tenant.cells (id int, value int)")
    session.pgconn.prepare(b"old", b"SELECT * FROM cells")
    session.execute("SET search_path = tenant")
    assert session.pgconn.exec_prepared(b"old", []).command_status == b"SELECT 0"
    session.execute("RESET search_path; ALTER TABLE cells ADD note text")
    assert sorted(session.execute("SELECT * FROM cells")) == [(1, 10, None), (2, 20, None)]


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE cells ALTER value TYPE text",
        "CREATE SCHEMA texts; SET search_path = texts; CREATE TABLE cells (id int, value text)",
    ],
)
def test_literals_take_the_current_column_types(connect, change):
    session = connect()
    session.execute("PREPARE addition AS INSERT INTO cells VALUES (3, '007')")
    session.execute(change)
    session.execute("EXECUTE addition")
    assert session.execute("SELECT value FROM cells WHERE id = 3").fetchall() == [("007",)]


def test_changed_result_error_names_the_routine_that_jdbc_recognizes(connect):
    session = connect()
    session.execute("PREPARE all_cells AS SELECT * FROM cells; ALTER TABLE cells ADD note text")
    with pytest.raises(errors.FeatureNotSupported) as error:
        session.execute("EXECUTE all_cells")
    assert error.value.diag.source_function == "RevalidateCachedQuery"


def test_preparing_takes_the_snapshot_of_a_repeatable_read_transaction(connect):
    session = connect()
    session.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; PREPARE total AS SELECT sum(value) FROM cells")
    connect().execute("DELETE FROM cells")
    assert session.execute("EXECUTE total").fetchone() == (30,)
