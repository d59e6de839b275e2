"""Constraints under concurrent sessions, at every isolation level."""

import collections
import contextlib
import random
import threading
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest
from support.sql_results import run_simple_query

LEVELS = ["READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"]
SCHEMA = """
    DROP TABLE IF EXISTS parents, children, parts;
    CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, size int DEFAULT 0 CHECK (size < 2));
    CREATE TABLE children (id int PRIMARY KEY, parent int REFERENCES parents DEFERRABLE,
                           code int REFERENCES parents (code) ON UPDATE CASCADE ON DELETE SET NULL);
    CREATE TABLE parts (id int PRIMARY KEY, parent int REFERENCES parents ON DELETE CASCADE ON UPDATE CASCADE,
                        rank int);
    CREATE INDEX ON parts (parent, rank);
    INSERT INTO parents VALUES (1, 10), (2, 20);
    INSERT INTO children VALUES (2, 2);
    INSERT INTO parts VALUES (1, 1, 5)"""
# Each pair runs in both orders.
STATEMENT_PAIRS = [
    ("INSERT INTO parents VALUES (3, 30)", "INSERT INTO parents VALUES (4, 30)"),
    ("INSERT INTO parents VALUES (3, NULL)", "INSERT INTO parents VALUES (4, NULL)"),
    ("INSERT INTO parents VALUES (3, 10)", "UPDATE parents SET code = 11 WHERE id = 1"),
    ("INSERT INTO parents VALUES (3, 10)", "DELETE FROM parents WHERE id = 1"),
    ("INSERT INTO parents VALUES (3, 30)", "INSERT INTO parents VALUES (4, 30) ON CONFLICT DO NOTHING"),
    (
        "INSERT INTO parents VALUES (3, 30)",
        "INSERT INTO parents VALUES (4, 30) ON CONFLICT (code) DO UPDATE SET size = 1",
    ),
    (
        "DELETE FROM parents WHERE id = 1",
        "INSERT INTO parents VALUES (4, 10) ON CONFLICT (code) DO UPDATE SET size = 1",
    ),
    ("DELETE FROM parents WHERE id = 1", "INSERT INTO parents VALUES (4, 10) ON CONFLICT DO NOTHING"),
    ("UPDATE parents SET code = 11 WHERE id = 1", "INSERT INTO parents VALUES (4, 10) ON CONFLICT DO NOTHING"),
    ("UPDATE parents SET size = size + 1 WHERE id = 1", "UPDATE parents SET size = size + 1"),
    ("INSERT INTO children VALUES (1, 1, 10)", "INSERT INTO children VALUES (3, 1, 10)"),
    ("INSERT INTO children VALUES (1, 1, 10)", "UPDATE parents SET size = 1, code = code WHERE id = 1"),
    ("INSERT INTO children VALUES (1, 1)", "DELETE FROM parents WHERE id = 1"),
    ("INSERT INTO children VALUES (1, 1)", "UPDATE parents SET id = 5 WHERE id = 1"),
    ("INSERT INTO children VALUES (1, 3)", "INSERT INTO parents VALUES (3, 30)"),
    ("INSERT INTO children VALUES (1, NULL, 10)", "UPDATE parents SET code = 11 WHERE id = 1"),
    ("INSERT INTO children VALUES (1, NULL, 10)", "UPDATE parents SET id = 5 WHERE id = 1"),
    ("INSERT INTO parts VALUES (2, 1)", "DELETE FROM parents WHERE id = 1"),
    ("UPDATE parts SET rank = 0", "DELETE FROM parents WHERE id = 1"),
]
CASES = [(level, pair) for level in LEVELS[:2] for pair in STATEMENT_PAIRS]
# At higher levels, PostgreSQL's outcome depends on whether the second statement starts before the first commits.
CASES.append((LEVELS[0], ("DELETE FROM children", "DELETE FROM parents WHERE id = 2")))
CASES += [
    (LEVELS[0], (statement, "INSERT INTO parts VALUES (1) ON CONFLICT DO NOTHING"))
    for statement in ("DELETE FROM parts", "SELECT * FROM parts FOR UPDATE")
]


def read_tables(connection):
    return [sorted(connection.execute(f"SELECT * FROM {table}")) for table in ("parents", "children", "parts")]


def run_overlapping_statements(connect, level, first_statement, second_statement, lock_timeout_ms=10):
    """Returns whether the second statement waits for the first, its outcome after the first's commit, and the rows."""
    with connect() as first, connect() as second, ThreadPoolExecutor() as executor:
        first.execute(SCHEMA)
        if run_simple_query(first, f"BEGIN ISOLATION LEVEL {level}; {first_statement}").sqlstate:
            first.execute("ROLLBACK")
            return None
        second.execute(f"BEGIN ISOLATION LEVEL {level}; SET LOCAL lock_timeout = {lock_timeout_ms}")
        outcome = run_simple_query(second, second_statement)
        if is_blocked := outcome.sqlstate == "55P03":
            second.execute(f"ROLLBACK; BEGIN ISOLATION LEVEL {level}; SELECT 1")
            pending = executor.submit(run_simple_query, second, second_statement)
            # Either order of the wait and the commit is valid; this makes the wait likely.
            with contextlib.suppress(TimeoutError):
                pending.result(timeout=0.02)
        first.execute("COMMIT")
        if is_blocked:
            outcome = pending.result()
        second.execute("COMMIT")
        return is_blocked, outcome, read_tables(first)


@pytest.mark.parametrize(("level", "pair"), CASES, ids=str)
def test_overlapping_statements_match_postgres(cluster, postgres, level, pair):
    for statements in (pair, pair[::-1]):
        if (expected := run_overlapping_statements(postgres.connect, level, *statements)) is None:
            continue
        lock_timeout_ms = 10 if expected[0] else 30_000
        assert run_overlapping_statements(cluster.connect_primary, level, *statements, lock_timeout_ms) == expected


@pytest.mark.parametrize("has_equal_keys", [True, False])
def test_single_row_inserts_with_different_arbiters_do_not_deadlock(cluster, has_equal_keys):
    clauses = [
        "",
        "ON CONFLICT DO NOTHING",
        "ON CONFLICT (id) DO NOTHING",
        "ON CONFLICT (b) DO NOTHING",
        *["ON CONFLICT (b) DO UPDATE SET id = excluded.id"] * 2,
    ]
    row_count = 200
    barrier = threading.Barrier(len(clauses), timeout=120)

    def insert_rows(client_index, clause):
        sqlstates = set()
        with cluster.connect_primary() as session:
            for value in range(row_count):
                key = value * 10 + (0 if has_equal_keys else client_index)
                barrier.wait()
                sqlstates.add(
                    run_simple_query(session, f"INSERT INTO pairs VALUES ({key}, {value}, {value}) {clause}").sqlstate
                )
        return sqlstates

    with cluster.connect_primary() as connection, ThreadPoolExecutor(len(clauses)) as executor:
        connection.execute(
            "DROP TABLE IF EXISTS pairs; CREATE TABLE pairs (id int PRIMARY KEY, a int UNIQUE, b int UNIQUE)"
        )
        assert set().union(*executor.map(insert_rows, range(len(clauses)), clauses)) <= {None, "23505"}
        assert sorted(connection.execute("SELECT b FROM pairs")) == [(value,) for value in range(row_count)]


def draw_statement(generator):
    key, other, code = (generator.randrange(6) for _ in range(3))
    row = generator.randrange(40)
    return generator.choice(
        [
            f"INSERT INTO parents VALUES ({key}, {code})",
            f"INSERT INTO parents VALUES ({key}, {code}) ON CONFLICT DO NOTHING",
            f"INSERT INTO parents VALUES ({key}, {code}) ON CONFLICT (code) DO UPDATE SET size = 1 - parents.size",
            f"UPDATE parents SET code = {code} WHERE id = {key}",
            f"UPDATE parents SET id = {other} WHERE id = {key}",
            f"DELETE FROM parents WHERE code = {code}",
            f"INSERT INTO children VALUES ({other}, {key}, NULL)",
            f"INSERT INTO children VALUES ({other}, NULL, {code})",
            f"UPDATE children SET parent = {key} WHERE id = {other}",
            f"UPDATE children SET id = {key} WHERE id = {other}",
            f"DELETE FROM children WHERE id IN ({key}, {other})",
            f"INSERT INTO parts VALUES ({row}, {key}, {code})",
            f"UPDATE parts SET rank = -rank WHERE parent = {key}",
            "SET CONSTRAINTS ALL DEFERRED",
        ]
    )


def check_invariants(connection):
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
    parents, children, parts = read_tables(connection)
    indexed_parents = sorted(connection.execute("SELECT * FROM parents WHERE code >= 0"))
    indexed_parts = sorted(connection.execute("SELECT * FROM parts WHERE parent >= 0"))
    connection.execute("COMMIT")
    keys, codes = {row[0] for row in parents}, {row[1] for row in parents}
    assert len(codes) == len(parents)
    assert {row[1] for row in children + parts} <= keys | {None}
    assert {row[2] for row in children} <= codes | {None}
    assert (indexed_parents, indexed_parts) == (parents, parts)


def run_random_transactions(cluster, seed):
    """Returns the number of transactions by SQLSTATE, with None for those that committed."""
    generator = random.Random(seed)
    counts = collections.Counter()
    with cluster.connect_primary() as connection:
        for _ in range(400):
            try:
                connection.execute(f"BEGIN ISOLATION LEVEL {generator.choice(LEVELS)}")
                for _ in range(generator.randint(1, 3)):
                    connection.execute(draw_statement(generator))
                connection.execute("COMMIT")
            except psycopg.Error as error:
                counts[error.sqlstate] += 1
                connection.execute("ROLLBACK")
            else:
                counts[None] += 1
                check_invariants(connection)
    return counts


def test_random_transactions_keep_the_invariants(cluster):
    with cluster.connect_primary() as connection:
        connection.execute(SCHEMA)
    with ThreadPoolExecutor(6) as executor:
        counts = sum(executor.map(lambda seed: run_random_transactions(cluster, seed), range(6)), collections.Counter())
    assert {None, "23503", "23505"} <= set(counts) <= {None, "23503", "23505", "40001", "40P01"}, counts
