"""READ COMMITTED statements that lock a row which has changed after their snapshot.

PostgreSQL gives two reference results: that of its own recheck, and that of a run after the change, as by a restart.
"""

import concurrent.futures
import contextlib
import os
import random

import pytest
from psycopg import errors
from support.cluster import wait_until

RESET = """TRUNCATE cells, parents, children, copies; INSERT INTO cells VALUES (1, 10, 0), (2, 20, 0);
    INSERT INTO parents VALUES (1, 1, 1), (2, 2, 2); INSERT INTO children VALUES (1, 1)"""
UNION = "(TABLE parents UNION ALL TABLE parents)"
CHANGE = "UPDATE cells SET value = 20 WHERE id = 1"
# True for 10 and 20. A change of value restarts the statement.
MEMBERSHIP = f"value IN (SELECT size * 10 FROM {UNION} u)"
GENERATED_CASE_COUNT = int(os.environ.get("SIDEDB_RECHECK_CASE_COUNT", "150"))

RECHECKED_CLAUSES = [
    "WHERE (id, value) IN ((1, 10), (1, 20))",
    "WHERE value < 0 OR NOT EXISTS (SELECT FROM parents WHERE size * 20 = value)",
    "WHERE value NOT IN (SELECT size * 20 FROM parents)",
    "WHERE value < ALL (SELECT size * 30 FROM parents)",
    "WHERE (SELECT count(*) FROM cells other WHERE other.value = cells.value) = 1",
    f"WHERE value < 20 AND {MEMBERSHIP}",
    "WHERE value IN (SELECT size * 10 FROM parents)",
    "WHERE EXISTS (SELECT FROM parents JOIN children ON true WHERE size * 10 = value)",
    "WHERE NOT EXISTS (SELECT FROM parents WHERE size * 20 = value)",
    "JOIN parents ON size * 10 = value",
    "JOIN parents ON size * 10 <= value",
    "LEFT JOIN parents ON size * 10 = value",
    "LEFT JOIN parents ON size * 10 = value LEFT JOIN children ON parent = code",
    "JOIN (SELECT size FROM parents GROUP BY 1) p ON size * 10 = value",
    "JOIN (VALUES (10), (20)) v (n) ON n = value",
    "JOIN unnest('{10,20}'::int[]) n ON n = value",
    "JOIN cells other USING (id), LATERAL (SELECT cells.id + 1) s",
]
RESTARTED_CONDITIONS = [
    "EXISTS (SELECT FROM parents WHERE size * 10 = value AND code >= cells.id)",
    "EXISTS (SELECT FROM parents WHERE size < value AND code = cells.id)",
    f"EXISTS (SELECT FROM {UNION} p WHERE id * 10 = value AND id >= cells.id)",
    "value IN (SELECT size * 10 FROM parents WHERE code >= cells.id)",
    "value IN (SELECT size * 10 FROM parents JOIN children ON code >= cells.id)",
    "id IN (SELECT parent FROM parents JOIN children ON size * 10 = value)",
    "id IN (SELECT parent FROM parents JOIN children ON size * 10 <= value)",
    "id IN (SELECT 1 FROM (SELECT FROM parents WHERE size * 10 = value) matched)",
    "id IN (SELECT value / 10 - size + 1 FROM parents)",
    "id IN (SELECT n FROM (SELECT value / 10 + size - 1 AS n FROM parents OFFSET 0) computed)",
    "id IN (SELECT parent FROM children WHERE value IN (SELECT size * 10 FROM parents WHERE code >= parent))",
    "id IN (SELECT parent FROM children WHERE value IN (SELECT size * 10 FROM parents))",
    "id IN (SELECT parent FROM children WHERE value * parent IN (SELECT id * 10 FROM children))",
    "value IN (SELECT id * 10 FROM parents UNION ALL SELECT id FROM children)",
    "value IN (SELECT id * 10 FROM parents UNION ALL SELECT id::bigint FROM children)",
    "value IN (SELECT id * 10 FROM parents WHERE code >= cells.id UNION ALL SELECT id::bigint FROM children)",
    f"EXISTS (SELECT FROM {UNION} p WHERE id * 10 = value)",
    f"NOT EXISTS (SELECT FROM {UNION} p WHERE id * 20 = value)",
    "value IN (SELECT n FROM (SELECT 10 n UNION ALL SELECT 20) u JOIN children ON parent = cells.id)",
    "value IN (SELECT n FROM (SELECT 10 n UNION ALL SELECT 20) u, children WHERE parent = cells.id)",
    "EXISTS (SELECT FROM (SELECT 10 n UNION ALL SELECT 20) u, children WHERE n = value AND id >= cells.id)",
    "value IN (SELECT n FROM children LEFT JOIN (SELECT cells.id * 10 n UNION ALL SELECT 20) u ON true)",
    "value IN (SELECT n FROM unnest(ARRAY[id * 10, 20]) n)",
    "id IN (SELECT n FROM unnest(ARRAY[id]) n LEFT JOIN parents ON code = n WHERE size * 10 >= value)",
    "value IN (SELECT n FROM (SELECT value AS n) computed LEFT JOIN parents ON true)",
    "value IN (SELECT n FROM (SELECT value AS n) computed FULL JOIN parents ON true)",
    "NOT EXISTS (SELECT FROM parents FULL JOIN (SELECT 20 AS n) c ON n = code WHERE coalesce(n, size) = value)",
    "id IN (SELECT max(size) FROM parents WHERE code * 10 = value)",
    "NOT EXISTS (SELECT FROM (SELECT 20 AS n) computed WHERE n = value)",
    f"NOT EXISTS (SELECT FROM {UNION} u JOIN {UNION} v USING (id) WHERE id * 20 = value)",
    f"NOT EXISTS (SELECT FROM {UNION} u WHERE id * 20 = value AND code IN (SELECT id FROM {UNION} v))",
    f"NOT EXISTS (SELECT FROM {UNION} u WHERE id * 20 = value AND (code, size) IN ((1, 1), (2, 2)))",
    f"NOT EXISTS (SELECT FROM (SELECT 2 AS a) a, {UNION} u, (SELECT 10 AS b) b WHERE id * a * b = value)",
    f"NOT EXISTS (SELECT FROM (SELECT * FROM {UNION} u LEFT JOIN children USING (id)) j WHERE id * 20 = value)",
    f"NOT EXISTS (SELECT FROM (SELECT * FROM {UNION} u LEFT JOIN children USING (id)) j WHERE parent * 20 = value)",
    f"NOT EXISTS (SELECT FROM {UNION} u FULL JOIN children ON parent = code WHERE size * 20 = value)",
    f"NOT EXISTS (SELECT FROM children FULL JOIN {UNION} u ON parent = code WHERE size * 20 = value)",
    f"NOT EXISTS (SELECT FROM children FULL JOIN {UNION} u ON parent = code WHERE parent * 20 = value)",
    f"NOT EXISTS (SELECT FROM (SELECT 20 AS n) a LEFT JOIN {UNION} u ON code = n WHERE n = value)",
    f"NOT EXISTS (SELECT FROM (SELECT 20 AS n) a FULL JOIN {UNION} u ON code = n WHERE n = value)",
    f"value IN (SELECT n FROM {UNION} u, (SELECT value AS n) a WHERE code IN (SELECT parent FROM children))",
    f"value IN (SELECT id * 10 FROM {UNION} u JOIN {UNION} v USING (id))",
    f"value IN (SELECT id * 10 FROM {UNION} u LEFT JOIN children USING (id))",
    f"value IN (SELECT parents.size * 10 FROM {UNION} u LEFT JOIN parents USING (id))",
    f"id IN (SELECT parent FROM children WHERE value * parent IN (SELECT id * 5 FROM {UNION} u))",
    f"value IN (SELECT u.id * 10 FROM {UNION} u JOIN children ON parent = 1)",
    f"value IN (SELECT u.id * 10 FROM {UNION} u JOIN parents USING (id))",
    f"value IN (SELECT u.id * 10 FROM {UNION} u JOIN parents USING (id) WHERE u.code >= cells.id)",
    f"EXISTS (SELECT FROM children LEFT JOIN {UNION} u ON code >= parent WHERE size * 10 = value)",
    f"EXISTS (SELECT FROM {UNION} u, parents p WHERE p.id * 10 BETWEEN value AND value)",
    f"id IN (SELECT DISTINCT id FROM (SELECT id FROM {UNION} u WHERE id * 10 = value UNION ALL SELECT 3) v)",
    "EXISTS (SELECT FROM parents p WHERE size * 10 = value AND EXISTS (SELECT FROM parents WHERE code * 10 = value))",
    "EXISTS (SELECT FROM (TABLE parents FOR UPDATE) p WHERE size * 10 = value)",
    "NOT EXISTS (SELECT FROM parents WHERE size * 20 = value LIMIT 1)",
    "NOT EXISTS (WITH listed (n) AS (SELECT 20) SELECT FROM listed WHERE n = value)",
]
RESTARTED_CLAUSES = [
    *(f"WHERE {condition}" for condition in RESTARTED_CONDITIONS),
    "JOIN (SELECT id * 10 FROM parents UNION ALL SELECT id FROM children) u (n) ON n = value",
    ", LATERAL (SELECT id * 10 FROM parents WHERE id * 10 = value UNION ALL SELECT id FROM children) u",
    "LEFT JOIN (SELECT id * 20 FROM parents UNION ALL SELECT id FROM children) u (n) ON n = value",
    "LEFT JOIN (SELECT 20 UNION ALL SELECT 40) u (n) ON n = id * 20 AND value > 10",
    "JOIN (SELECT n * parent FROM (SELECT 10 UNION ALL SELECT 20) u (n), children) j (n) ON n = value",
    "JOIN children ON NOT EXISTS (SELECT FROM parents WHERE size * 20 = value)",
    "JOIN (SELECT 5, true UNION ALL SELECT 15, false UNION ALL SELECT 15, true) u (n, is_valid)"
    " ON n = value - 5 AND is_valid = (random() < 2)",
    f"JOIN {UNION} u ON size * 10 <= value WHERE (u.id, code) IN ((1, 1), (2, 2))",
    "JOIN (WITH RECURSIVE r (n) AS (SELECT 10 UNION ALL SELECT n + 10 FROM r WHERE n < 50) TABLE r) u ON n = value",
    "JOIN LATERAL (SELECT n FROM (SELECT value AS n) computed FULL JOIN children ON true) joined ON n = value",
    "JOIN (LATERAL (SELECT value AS n FROM children) computed LEFT JOIN parents ON code = 1) ON n = value",
    ", LATERAL (SELECT value - 5 AS rest) s, LATERAL (VALUES (rest * 2)) v (total) WHERE total < 25",
    ", LATERAL (SELECT * FROM (SELECT value + 1 AS a) i WHERE a > 0) s",
    ", LATERAL (SELECT value - 5 OFFSET 0) s",
    ", LATERAL (SELECT code + value FROM parents WHERE size * 10 <= value) s",
    ", LATERAL (SELECT value, code FROM children LEFT JOIN parents ON size * 10 = value) s",
    "LEFT JOIN LATERAL (SELECT 1 AS flag WHERE value > 15) s ON true",
    "LEFT JOIN LATERAL (SELECT code FROM parents WHERE size * 10 > value) s ON true",
    "LEFT JOIN (parents JOIN LATERAL (VALUES (value)) s ON true) ON value = 20",
    "LEFT JOIN (SELECT 20 AS n) computed ON n = value",
    "LEFT JOIN parents ON size * 10 = value, LATERAL (SELECT code + 1) s",
]


@pytest.fixture(scope="module")
def servers(cluster, postgres):
    """Three sessions on SideDB, and three on PostgreSQL."""
    with contextlib.ExitStack() as stack:
        result = [
            [stack.enter_context(connect(options="-c statement_timeout=60s", prepare_threshold=None)) for _ in range(3)]
            for connect in (cluster.connect_primary, postgres.connect)
        ]
        for connections in result:
            connections[0].execute("""CREATE TABLE cells (id int PRIMARY KEY, value int, revision int);
                CREATE TABLE parents (id int PRIMARY KEY, code int UNIQUE, size int); CREATE INDEX ON parents (size);
                CREATE TABLE children (id int PRIMARY KEY, parent int);
                CREATE TABLE copies (id int PRIMARY KEY, code int UNIQUE REFERENCES parents INITIALLY DEFERRED)""")
        yield result


@pytest.fixture
def sessions(servers):
    servers[0][0].execute(RESET)
    yield servers[0]
    for connection in servers[0]:
        connection.execute("ROLLBACK")


def fetch_after_change(connections, query, change, setup=RESET):
    """The rows of query at a snapshot before change, and at one after it."""
    writer, reader, _ = connections
    writer.execute(setup)
    with reader.transaction():
        reader.execute(f"DECLARE c CURSOR FOR {query}")
        writer.execute(change)
        return [sorted(reader.execute(statement).fetchall(), key=repr) for statement in ("FETCH ALL c", query)]


def run_beside_change(sessions, executor, statement, change):
    """statement locks row 1 and then waits for row 2, which change updates."""
    writer, waiter, observer = sessions
    writer.execute(f"BEGIN; {change}")
    pending = executor.submit(waiter.execute, statement)
    probe = "SELECT 1 FROM cells WHERE id = 1 FOR UPDATE SKIP LOCKED"
    wait_until(lambda: pending.done() or not observer.execute(probe).fetchall(), "the statement has locked row 1")
    writer.execute("COMMIT")
    return pending.result()


@pytest.mark.parametrize("clauses", RECHECKED_CLAUSES)
def test_recheck_gives_the_rows_of_postgres(servers, clauses):
    query = f"SELECT * FROM cells {clauses} FOR UPDATE OF cells"
    assert fetch_after_change(servers[0], query, CHANGE) == fetch_after_change(servers[1], query, CHANGE)


@pytest.mark.parametrize("clauses", RESTARTED_CLAUSES)
def test_restart_gives_the_rows_of_a_later_run(servers, clauses):
    for order in ("", "ORDER BY -cells.id"):
        query = f"SELECT * FROM cells {clauses} {order} FOR UPDATE OF cells"
        assert fetch_after_change(servers[0], query, CHANGE)[0] == fetch_after_change(servers[1], query, CHANGE)[1]


@pytest.mark.parametrize("clauses", RESTARTED_CLAUSES)
def test_open_cursor_continues_if_no_condition_reads_the_changed_column(sessions, clauses):
    writer, reader, _ = sessions
    writer.execute("INSERT INTO cells VALUES (0, 10, 0)")
    query = f"SELECT * FROM cells {clauses} ORDER BY cells.id FOR UPDATE OF cells"
    reader.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
    rows = reader.execute("FETCH c").fetchall()
    writer.execute("UPDATE cells SET revision = 1 WHERE id IN (SELECT id FROM cells FOR UPDATE SKIP LOCKED)")
    assert rows + reader.execute("FETCH ALL c").fetchall() == reader.execute(query).fetchall()


def test_restart_undoes_the_writes_of_its_statement_only(sessions, executor):
    waiter = sessions[1]
    waiter.execute("BEGIN; INSERT INTO copies VALUES (0, NULL); SAVEPOINT outer_savepoint")
    statement = f"""WITH moved AS (UPDATE children SET id = id + 1 RETURNING id),
            copied AS (INSERT INTO copies SELECT 7, value / 2 - 4 FROM cells WHERE id = 2 RETURNING code)
        UPDATE cells SET revision = revision + moved.id + code FROM moved, copied
        WHERE {MEMBERSHIP} RETURNING cells.*"""
    cursor = run_beside_change(sessions, executor, statement, "UPDATE cells SET value = 10 WHERE id = 2")
    assert cursor.fetchall() == [(1, 10, 3), (2, 10, 3)]
    assert waiter.execute("TABLE children").fetchall() == [(2, 1)]
    assert waiter.execute("SELECT * FROM copies WHERE code > 0").fetchall() == [(7, 1)]
    waiter.execute("SET CONSTRAINTS ALL IMMEDIATE; ROLLBACK TO outer_savepoint; COMMIT")
    assert waiter.execute("TABLE copies UNION ALL TABLE children").fetchall() == [(0, None), (1, 1)]


@pytest.mark.parametrize(
    ("statement", "expected_tag"),
    [
        ("DELETE FROM cells WHERE {}", "DELETE 2"),
        ("INSERT INTO copies SELECT id, id FROM cells WHERE {} FOR UPDATE", "INSERT 0 2"),
        ("CREATE TABLE created AS SELECT * FROM cells WHERE {} FOR UPDATE", "SELECT 2"),
        ("EXPLAIN ANALYZE UPDATE cells SET revision = 1 WHERE {}", "EXPLAIN"),
        ("SELECT repeat('x', 1000000) FROM cells WHERE {} FOR UPDATE", "SELECT 2"),
    ],
)
def test_each_kind_of_statement_restarts(sessions, executor, statement, expected_tag):
    sessions[1].execute("BEGIN")
    change = "UPDATE cells SET value = 10 WHERE id = 2"
    assert run_beside_change(sessions, executor, statement.format(MEMBERSHIP), change).statusmessage == expected_tag


def test_statement_does_not_take_a_session_lock_twice(sessions, executor):
    statement = f"SELECT pg_advisory_lock(id) FROM cells WHERE {MEMBERSHIP} FOR UPDATE"
    assert run_beside_change(sessions, executor, statement, "UPDATE cells SET value = 10 WHERE id = 2").rowcount == 2
    unlocks = sessions[1].execute("SELECT pg_advisory_unlock(id) FROM unnest('{1,1,2,2}'::int[]) id").fetchall()
    assert unlocks == [(True,), (False,)] * 2


def open_cursor_at_second_row(sessions, clauses):
    writer, reader, _ = sessions
    writer.execute("INSERT INTO cells VALUES (3, 10, 0)")
    query = f"SELECT cells.* FROM cells {clauses} ORDER BY 1 FOR UPDATE OF cells"
    reader.execute(f"BEGIN; DECLARE c CURSOR FOR {query}; FETCH c")
    return reader


def load_cell(cluster, csv_record):
    cluster.run_command(
        "load", "--table=cells", "--on-conflict=replace", "-", input=f"id,value,revision\n{csv_record}\n"
    )


@pytest.mark.parametrize("writer", ["update", "load", "update beside a load"])
@pytest.mark.parametrize(("value", "expected_ids"), [(10, [2, 3]), (30, [3])])
@pytest.mark.parametrize(
    "clauses", [f"WHERE {MEMBERSHIP}", ", LATERAL (SELECT FROM parents WHERE size * 10 = value) p"]
)
def test_cursor_that_cannot_restart_evaluates_the_changed_row(cluster, sessions, clauses, value, expected_ids, writer):
    reader = open_cursor_at_second_row(sessions, clauses)
    if writer != "load":
        sessions[0].execute(f"UPDATE cells SET value = {value} WHERE id = 2")
    if writer != "update":
        load_cell(cluster, f"{2 if writer == 'load' else 9},{value},0")
    assert reader.execute("FETCH ALL c").fetchall() == [(row_id, 10, 0) for row_id in expected_ids]


@pytest.mark.parametrize("clauses", RESTARTED_CLAUSES)
def test_cursor_that_cannot_restart_gives_the_rows_of_a_later_run(sessions, clauses):
    writer, reader, _ = sessions
    writer.execute("INSERT INTO cells VALUES (0, 10, 0), (3, 10, 0)")
    query = f"SELECT * FROM cells {clauses} ORDER BY cells.id FOR UPDATE OF cells"
    reader.execute(f"BEGIN; DECLARE c CURSOR FOR {query}")
    matching_ids = {row[0] for row in writer.execute(query.removesuffix("FOR UPDATE OF cells"))}
    rows = reader.execute("FETCH c").fetchall()
    writer.execute("UPDATE cells SET value = 30 - value WHERE id IN (SELECT id FROM cells FOR UPDATE SKIP LOCKED)")
    is_unrepeatable = any(text in clauses for text in ("random()", "RECURSIVE", "FOR UPDATE"))
    with pytest.raises(errors.SerializationFailure) if is_unrepeatable else contextlib.nullcontext():
        rows += reader.execute("FETCH ALL c").fetchall()
        expected_rows = [row for row in reader.execute(query) if row[0] in matching_ids]
        assert sorted(rows, key=repr) == sorted(expected_rows, key=repr)


@pytest.mark.xfail(raises=errors.SerializationFailure, strict=True, reason="a volatile query cannot run again")
def test_load_does_not_fail_a_cursor_with_a_volatile_condition(cluster, sessions):
    reader = open_cursor_at_second_row(sessions, f"WHERE random() < 2 AND {MEMBERSHIP}")
    load_cell(cluster, "2,10,0")
    assert reader.execute("FETCH ALL c").fetchall() == [(2, 10, 0), (3, 10, 0)]


@pytest.mark.parametrize("key_condition", ["id IN (1, 2)", "id > 0", "revision = 0"])
def test_reevaluation_reads_the_changed_row_through_each_access_path(sessions, key_condition):
    sessions[0].execute("CREATE INDEX cells_revision ON cells (revision)")
    reader = open_cursor_at_second_row(sessions, f"WHERE {key_condition} AND id < 3 AND {MEMBERSHIP}")
    sessions[0].execute("UPDATE cells SET value = 10 WHERE id = 2")
    rows = reader.execute("FETCH ALL c").fetchall()
    reader.execute("ROLLBACK; DROP INDEX cells_revision")
    assert rows == [(2, 10, 0)]


@pytest.mark.parametrize("loaded_record", ["9,10,0", "2,10,0"])
def test_update_beside_a_load_does_not_fail(cluster, sessions, executor, loaded_record):
    """The UPDATE waits for row 1 while the load is published."""
    writer, waiter, observer = sessions
    writer.execute("INSERT INTO cells VALUES (0, 10, 0)")
    writer.execute("BEGIN; UPDATE cells SET revision = 0 WHERE id = 1")
    pending = executor.submit(waiter.execute, f"UPDATE cells SET revision = value WHERE id < 3 AND {MEMBERSHIP}")
    probe = "SELECT 1 FROM cells WHERE id = 0 FOR UPDATE SKIP LOCKED"
    wait_until(lambda: not observer.execute(probe).fetchall(), "the statement has locked row 0")
    load_cell(cluster, loaded_record)
    writer.execute("COMMIT")
    assert pending.result().rowcount == 3
    assert observer.execute("SELECT bool_and(revision = value) FROM cells WHERE id < 3").fetchone() == (True,)


@pytest.mark.parametrize(("clauses", "value"), [(f"WHERE {MEMBERSHIP}", 20), ("WHERE value < 30", 10)])
def test_cursor_returns_a_loaded_row_that_needs_no_restart(cluster, sessions, clauses, value):
    reader = open_cursor_at_second_row(sessions, clauses)
    load_cell(cluster, f"2,{value},7")
    assert reader.execute("FETCH ALL c").fetchall() == [(2, value, 7), (3, 10, 0)]


def test_restarts_under_contention_lose_no_update(sessions, executor):
    sessions[0].execute("INSERT INTO cells SELECT i, 10, 0 FROM generate_series(3, 200) i")
    statement = """UPDATE cells SET value = 30 - value, revision = revision + 1
                   WHERE EXISTS (SELECT FROM parents WHERE size * 10 BETWEEN value AND value)"""
    row_counts = executor.map(lambda session: {session.execute(statement).rowcount for _ in range(40)}, sessions)
    assert list(row_counts) == [{200}] * 3
    assert sessions[0].execute("SELECT DISTINCT revision FROM cells").fetchall() == [(120,)]


class StatementGenerator:
    """Joins and conditions on `cells`. Each generated relation has one column, n."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.alias_count = 0

    def generate_alias(self):
        self.alias_count += 1
        return f"r{self.alias_count}"

    def generate_query(self, columns, depth):
        kind = self.random.randrange(8)
        if kind == 0:
            return f"SELECT {self.random.choice([*columns, '2'])}"
        if kind == 1 and depth > 0:
            return f"({self.generate_query(columns, depth - 1)}) UNION ALL ({self.generate_query(columns, depth - 1)})"
        alias = self.generate_alias()
        joins, own_columns = self.generate_joins([f"{alias}.size", f"{alias}.id"], columns, depth)
        condition = self.generate_condition(own_columns, own_columns + columns * 2, depth)
        suffix = self.random.choice(["", "", "", "", "OFFSET 0"])
        target = self.random.choice(own_columns * 3 + columns)
        return f"SELECT {target} FROM parents {alias} {joins} WHERE {condition} {suffix}"

    def generate_joins(self, columns, outer_columns, depth):
        joins = []
        for _ in range(self.random.randint(0, depth)):
            relation = self.random.choice(
                [
                    "parents",
                    "parents",
                    "(VALUES (1), (2))",
                    "generate_series(2, 3)",
                    f"({self.generate_query(outer_columns, depth - 1)})",
                    f"LATERAL ({self.generate_query(columns + outer_columns, depth - 1)})",
                ]
            )
            alias = self.generate_alias()
            condition = self.generate_condition([f"{alias}.n"], columns + outer_columns, depth - 1)
            joins.append(f"{self.random.choice(['JOIN', 'LEFT JOIN'])} {relation} {alias} (n) ON {condition}")
            columns = [*columns, f"{alias}.n"]
        return " ".join(joins), columns

    def generate_condition(self, left_columns, columns, depth):
        left, right = self.random.choice(left_columns), self.random.choice([*columns, "2"])
        comparison = f"{left} {self.random.choice(['=', '<=', '>=', '<>', 'IS DISTINCT FROM'])} {right}"
        if depth == 0 or self.random.random() < 0.3:
            return self.random.choice([comparison] * 5 + [f"({left}, {right}) IN ((1, 1), (1, 2), (2, 2), (3, 1))"])
        query = self.generate_query(self.random.choice([columns, columns, []]), depth - 1)
        test = self.random.choice(
            [
                *(f"{operator} ({query})" for operator in ("EXISTS", "NOT EXISTS")),
                *(f"{left} {operator} ({query})" for operator in ("IN", "NOT IN", "<= ANY", ">= ALL")),
                f"{left} <= (SELECT max(n) FROM ({query}) q (n))",
            ]
        )
        redundant_form = self.random.choice([f"(false OR {test})", f"NOT NOT {test}", f"({test}) = true"])
        return self.random.choice([test, test, f"{comparison} AND {test}", f"({comparison} OR {test})", redundant_form])

    def generate_setup_and_change(self):
        rows = ", ".join(f"({row_id}, {self.random.randint(1, 3)}, 0)" for row_id in (1, 2, 3))
        setup = f"""DELETE FROM cells; INSERT INTO cells VALUES {rows};
                    DELETE FROM parents; INSERT INTO parents VALUES (1, 1, 1), (2, 2, 3), (3, 3, 2)"""
        assignment = self.random.choice(["value = value % 3 + 1"] * 4 + ["value = NULL", "revision = 5", "id = 0"])
        return setup, f"UPDATE cells SET {assignment} WHERE id = {self.random.randint(1, 3)}"


def test_generated_queries_match_a_recheck_or_a_later_run(servers):
    differences = []
    for seed in range(GENERATED_CASE_COUNT):
        generator = StatementGenerator(seed)
        setup, change = generator.generate_setup_and_change()
        joins, columns = generator.generate_joins(["value", "value", "cells.id"], [], 2)
        condition = generator.generate_condition(columns, columns, 2)
        query = f"SELECT revision, {', '.join(columns)} FROM cells {joins} WHERE {condition} FOR UPDATE OF cells"
        actual, expected = (fetch_after_change(connections, query, change, setup) for connections in servers)
        if actual[0] not in expected:
            differences.append((seed, setup, change, query, actual[0], expected))
    assert not differences, "\n".join(map(str, differences))


def test_generated_updates_match_a_recheck_or_a_later_run(servers, executor):
    def run_statement(connections, is_concurrent):
        writer, waiter, _ = connections
        writer.execute(setup)
        writer.execute(f"BEGIN; {change}" if is_concurrent else change)
        pending = executor.submit(waiter.execute, statement)
        concurrent.futures.wait([pending], 0.02)  # a statement that starts later only misses the interleaving
        writer.execute("COMMIT")
        return pending.result().rowcount, writer.execute("TABLE cells ORDER BY id").fetchall()

    differences = []
    for seed in range(GENERATED_CASE_COUNT // 3):
        generator = StatementGenerator(seed)
        setup, change = generator.generate_setup_and_change()
        command = generator.random.choice(
            ["UPDATE cells SET revision = revision + value FROM", "DELETE FROM cells USING"]
        )
        condition = generator.generate_condition(["value", "value", "cells.id"], ["source.n", "value"], 2)
        statement = f"{command} ({generator.generate_query([], 1)}) source (n) WHERE {condition}"
        actual = run_statement(servers[0], True)
        expected = [run_statement(servers[1], is_concurrent) for is_concurrent in (True, False)]
        if actual not in expected:
            differences.append((seed, setup, change, statement, actual, expected))
    assert not differences, "\n".join(map(str, differences))
