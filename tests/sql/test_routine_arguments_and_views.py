"""Argument types and handlers of routines, and the memory of views. Tests with `connect` also run on PostgreSQL."""

import contextlib
import re
from pathlib import Path

import pytest
from support.cluster import run_cluster
from support.sanitizers import requires_own_allocator
from support.sql_results import run_simple_query


@pytest.mark.parametrize(
    ("body", "expected_value"),
    [
        ("LANGUAGE plpgsql AS 'BEGIN RETURN pg_typeof(item); END'", b"cells"),
        ("LANGUAGE sql AS 'SELECT (item).value::text'", b"10"),
        (
            "LANGUAGE plpgsql AS $$ DECLARE v text; BEGIN"
            " EXECUTE 'SELECT ($1).value' INTO v USING item; RETURN v; END $$",
            b"10",
        ),
    ],
    ids=["type name", "field", "execute"],
)
def test_polymorphic_parameter_keeps_its_row_type(connect, body, expected_value):
    session = connect()
    session.execute(f"BEGIN; CREATE FUNCTION describe_row(item anyelement) RETURNS text {body}")
    assert run_simple_query(session, "SELECT describe_row(cells) FROM cells WHERE id = 1").rows == [(expected_value,)]


def test_parameter_of_execute_has_the_default_collation(connect):
    session = connect()
    session.execute("""BEGIN; CREATE FUNCTION to_upper(word text) RETURNS text LANGUAGE plpgsql
        AS $$ BEGIN EXECUTE 'SELECT upper($1)' INTO word USING word; RETURN word; END $$""")
    assert session.execute("""SELECT to_upper('é' COLLATE "C") = upper('é')""").fetchone() == (True,)


@pytest.mark.parametrize(
    "body",
    [
        "PERFORM 'NaN'::text::numeric::int",
        "TRUNCATE cells",
        "ALTER TABLE cells ALTER value TYPE bigint",
        "PERFORM pass_row()",
    ],
)
def test_others_catches_errors_that_postgres_raises_too(connect, body):
    session = connect()
    session.execute("""BEGIN; CREATE TABLE cell_notes (id int REFERENCES cells); CREATE VIEW all_cells AS TABLE cells;
        CREATE FUNCTION pass_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'""")
    assert run_simple_query(session, f"DO $$ BEGIN {body}; EXCEPTION WHEN OTHERS THEN NULL; END $$").sqlstate is None
    assert run_simple_query(session, f"DO $$ BEGIN {body}; END $$").sqlstate == "0A000"


def test_cursors_keep_their_rows_after_a_large_rollback(connect):
    session = connect()
    session.execute("BEGIN")
    expected_rows = {}
    for number in range(3):
        expected_rows[number] = session.execute("TABLE cells ORDER BY id").fetchall()
        session.execute(f"DECLARE cursor_{number} CURSOR FOR TABLE cells ORDER BY id")
        session.execute(f"UPDATE cells SET value = value + 1; INSERT INTO cells VALUES ({100 + number}, 0)")
        session.execute("SAVEPOINT s; DELETE FROM cells; INSERT INTO cells SELECT generate_series(1, 15000), 0")
        session.execute(f"ROLLBACK TO s; INSERT INTO cells VALUES ({200 + number}, 0)")
    for number, rows in expected_rows.items():
        assert session.execute(f"FETCH ALL FROM cursor_{number}").fetchall() == rows


@requires_own_allocator
def test_rolled_back_writes_beside_a_cursor_do_not_accumulate(tmp_path):
    memory_bytes = 32 << 20
    with (
        run_cluster(tmp_path / "cluster", settings=[f"primary.memory_bytes={memory_bytes}"]) as cluster,
        contextlib.closing(cluster.connect_primary()) as connection,
    ):
        status_path = Path(f"/proc/{cluster.get_node('primary-1')['pid']}/status")

        def measure_resident_bytes_after(attempts):
            for attempt in attempts:
                insert = f"INSERT INTO labels SELECT concat({attempt}, '-', n, repeat('x', 1000))"
                connection.execute(f"{insert} FROM generate_series(1, 4000) n; ROLLBACK TO attempt")
            return int(re.search(r"VmRSS:\s*(\d+)", status_path.read_text())[1]) << 10

        connection.execute("CREATE TABLE labels (label text PRIMARY KEY)")
        connection.execute("BEGIN; INSERT INTO labels VALUES ('first')")
        connection.execute("DECLARE open_cursor CURSOR FOR TABLE labels; SAVEPOINT attempt")
        initial_bytes = measure_resident_bytes_after(range(10))
        assert measure_resident_bytes_after(range(10, 70)) - initial_bytes < 4 * memory_bytes
        assert connection.execute("FETCH ALL FROM open_cursor").fetchall() == [("first",)]


def test_scan_session_continues_after_a_cancel_that_a_handler_names(cluster):
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("""CREATE TABLE canceled_scans AS SELECT 1 AS id;
            CREATE FUNCTION loop_until_cancel() RETURNS int STABLE LANGUAGE plpgsql
            AS 'BEGIN LOOP END LOOP; EXCEPTION WHEN query_canceled THEN RETURN 0; END'""")
        query = "SET LOCAL statement_timeout = 500; SELECT loop_until_cancel()"
        outcome = run_simple_query(scan, query)
        assert scan.execute("TABLE canceled_scans").fetchall() == [(1,)]
        assert outcome.sqlstate == "57014"
