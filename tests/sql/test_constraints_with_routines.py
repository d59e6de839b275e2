"""Constraint checks, row locks and prefetching in statements that call routines or fire triggers."""

import pytest
from support.sql_results import run_simple_query

on_sidedb = pytest.mark.parametrize("connect", ["sidedb"], indirect=True)
ROUTINES = """CREATE FUNCTION pass_value(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1; END';
    CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'"""
REFERENCED_COLUMN = """CREATE TABLE ports (id serial PRIMARY KEY, code int UNIQUE);
    CREATE TABLE berths (code int REFERENCES ports (code) ON UPDATE CASCADE);
    INSERT INTO ports (code) VALUES (1); INSERT INTO berths VALUES (1);
    CREATE FUNCTION add_port(int) RETURNS int LANGUAGE sql AS 'INSERT INTO ports (code) VALUES ($1) RETURNING code'"""


@on_sidedb
@pytest.mark.parametrize("level", ["REPEATABLE READ", "SERIALIZABLE"])
@pytest.mark.parametrize(
    "statement",
    [
        "CREATE TRIGGER pass BEFORE UPDATE ON ports FOR EACH ROW EXECUTE FUNCTION pass_row();"
        " UPDATE ports SET code = 2",
        "INSERT INTO berths VALUES (add_port(2))",
        "WITH port AS (INSERT INTO ports (code) SELECT max(code) + 1 FROM ports RETURNING code)"
        " INSERT INTO berths TABLE port",
    ],
    ids=["cascade", "function", "with query"],
)
def test_foreign_key_finds_a_unique_value_that_its_statement_has_written(connect, level, statement):
    session = connect()
    session.execute(f"BEGIN ISOLATION LEVEL {level}; {ROUTINES}; {REFERENCED_COLUMN}")
    assert run_simple_query(session, statement).sqlstate is None


@on_sidedb
def test_locking_loop_visits_rows_that_its_body_has_updated(connect):
    block = f"""BEGIN; {ROUTINES}; DO $$ DECLARE cell int; BEGIN
        FOR cell IN SELECT pass_value(id) FROM cells FOR UPDATE LOOP UPDATE cells SET value = value + 1; END LOOP;
        END $$; SELECT value FROM cells WHERE id = 1"""
    assert run_simple_query(connect(), block).rows == [(b"12",)]
