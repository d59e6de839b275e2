"""Queries of the forms that ORMs write read few rows of a large, skewed table, and return PostgreSQL's rows."""

import random

import pytest
from support.sql_results import run_simple_query

SCHEMA = """
    CREATE TABLE orders (id int PRIMARY KEY, status text, customer_id int, agent_id int, created timestamp,
        departure date, deleted_at timestamp, reference text, amount int);
    CREATE INDEX ON orders (status);
    CREATE INDEX ON orders (deleted_at);
    CREATE INDEX ON orders (customer_id);
    CREATE INDEX ON orders (agent_id DESC, amount);
    CREATE INDEX ON orders (created);
    CREATE INDEX ON orders (departure);
    CREATE INDEX ON orders (lower(reference)) WHERE amount > 0;
    INSERT INTO orders SELECT n, CASE WHEN n % 4000 = 0 THEN 'held' ELSE 'booked' END,
        CASE WHEN n % 2 = 0 THEN 0 ELSE n % 2000 END, nullif(n * 7 % 3001, 9),
        timestamp '2026-10-20' + (n * 11 % 20011) * interval '1 min', date '2026-01-01' + n / 10,
        CASE WHEN n % 1000 = 1 THEN timestamp '2026-03-01' END, 'R' || n % 5000, n % 7
    FROM generate_series(1, 20000) n
"""
MAXIMUM_EXAMINED_ROWS = {
    "SELECT id FROM orders WHERE status = 'booked' AND customer_id = 5": 10,
    "SELECT id FROM orders WHERE status = 'held' AND customer_id = 0": 10,
    "SELECT id FROM orders WHERE customer_id IN (5, 7) AND deleted_at IS NULL": 20,
    "SELECT id FROM orders WHERE status = 'booked' AND created BETWEEN '2026-10-21' AND '2026-10-21 01:00'": 61,
    "SELECT id FROM orders WHERE status = 'booked' AND id BETWEEN 100 AND 120": 21,
    "SELECT id FROM orders WHERE status = 'booked' ORDER BY created DESC LIMIT 20": 21,
    "SELECT id FROM orders WHERE status = 'held' ORDER BY created DESC LIMIT 20": 5,
    "SELECT id FROM orders WHERE customer_id = 0 ORDER BY created LIMIT 20 OFFSET 20": 100,
    "SELECT id FROM orders WHERE departure < '2026-03-01' ORDER BY id DESC LIMIT 5": 400,
    "SELECT id FROM orders WHERE customer_id = 5 OR agent_id = 5": 20,
    "SELECT id FROM orders WHERE id = 3 OR (lower(reference) = 'r5' AND amount > 0) OR customer_id = 9": 20,
    "SELECT id FROM orders WHERE agent_id = 5 AND amount = 1 OR agent_id = 6 AND amount = 2": 4,
    "SELECT b.id FROM orders a JOIN orders b ON b.customer_id = a.id OR b.agent_id = a.id WHERE a.id = 5": 20,
    "SELECT id FROM orders ORDER BY departure DESC, amount, id LIMIT 12": 22,
    "SELECT min(id), max(id), max(created), min(agent_id) FROM orders": 4,
    "SELECT min(id), max(id) FROM orders WHERE status = 'missing'": 0,
    """SELECT a.id, a.status, count(b.id) FROM orders a LEFT JOIN orders b ON b.agent_id = a.id
        GROUP BY a.id ORDER BY a.id LIMIT 3""": 50,
    "SELECT departure, amount, sum(id) FROM orders GROUP BY 1, 2 ORDER BY 1 DESC, 3 LIMIT 5": 22,
    "SELECT id FROM orders WHERE departure < date '2026-01-03' - interval '1 hour'": 20,
    "SELECT id FROM orders WHERE timestamptz '2026-10-21 00:10+02' > created AND created > '2026-10-20 22:00'": 11,
    "SELECT id FROM orders WHERE id = 7.0 OR id > 19997.5::float8": 4,
    "UPDATE orders SET amount = amount WHERE status = 'booked' AND (customer_id = 5 OR agent_id = 5)": 20,
}


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        for connection in (primary, reference):
            connection.execute(SCHEMA)
        primary.execute("SET sidedb.offload = off")
        yield primary, reference


def count_examined_rows(connection, statement):
    lines = [line for (line,) in connection.execute(f"EXPLAIN ANALYZE {statement}")]
    return int(lines[-2].removeprefix("Rows Examined: "))


def assert_same_outcome(connections, statement):
    outcome, expected = (run_simple_query(connection, statement) for connection in connections)
    assert expected.sqlstate is None, expected.message
    assert outcome == expected, statement


@pytest.mark.parametrize(("statement", "maximum_row_count"), MAXIMUM_EXAMINED_ROWS.items())
def test_statement_examines_few_rows(connections, statement, maximum_row_count):
    is_unordered = statement.startswith("SELECT") and "ORDER BY" not in statement
    assert_same_outcome(connections, statement + (" ORDER BY 1" if is_unordered else ""))
    assert count_examined_rows(connections[0], statement) <= maximum_row_count


def test_one_prepared_plan_suits_frequent_and_rare_values(connections):
    primary, _ = connections
    with primary.transaction(force_rollback=True):
        primary.execute("SET LOCAL sidedb.statement_row_budget = 50")
        query = "SELECT count(*) FROM orders WHERE status = %s AND customer_id = %s"
        for parameters, row_count in [(("booked", 5), 10), (("held", 0), 5)] * 2:
            assert primary.execute(query, parameters, prepare=True).fetchone() == (row_count,)


@pytest.mark.parametrize(
    ("condition", "parameter_lists"),
    [
        ("lower(reference) = %s AND amount > %s", [("r5", 0), ("r6", 3)]),
        ("lower(reference) LIKE %s AND amount > 0", [("r499%",), ("r1234_",)]),
        ("status LIKE %s || '%%'", [("he",), ("x",)]),
        ("status LIKE %s OR customer_id = %s", [("h%", 5), ("x%", 7)]),
    ],
)
def test_parameters_match_partial_indexes_and_prefixes(connections, condition, parameter_lists):
    primary, reference = connections
    query = f"SELECT id FROM orders WHERE {condition} ORDER BY id"
    with primary.transaction(force_rollback=True):
        primary.execute("SET LOCAL sidedb.statement_row_budget = 100")
        for parameters in parameter_lists:
            expected_rows = reference.execute(query, parameters).fetchall()
            assert primary.execute(query, parameters, prepare=True).fetchall() == expected_rows


def test_parameter_outside_a_partial_index_finds_its_rows(connections):
    query = "SELECT count(*) FROM orders WHERE lower(reference) = %s AND amount > %s"
    for parameters in [("r7", 0), ("r7", -1)] * 2:
        counts = [connection.execute(query, parameters, prepare=True).fetchone() for connection in connections]
        assert counts[0] == counts[1]


@pytest.mark.parametrize("time_zone", ["Europe/Berlin", "America/New_York", "Australia/Lord_Howe", "America/Havana"])
def test_converted_bounds_keep_rows_near_offset_changes(connections, time_zone):
    for instant in ("2026-10-25 00:30", "2026-10-25 01:30", "2026-11-01 04:30", "2026-11-01 06:10", "infinity"):
        for column in ("created", "departure"):
            counts = (
                f"(SELECT count(*) FROM orders WHERE {column} {symbol} ('{instant}'::timestamp AT TIME ZONE 'UTC'))"
                for symbol in ("<", "=", ">=")
            )
            assert_same_outcome(connections, f"SET LOCAL TIME ZONE '{time_zone}'; SELECT {', '.join(counts)}")


@pytest.mark.parametrize("join", ["JOIN", "LEFT JOIN"])
def test_join_condition_guards_a_cast_in_where(connections, join):
    assert_same_outcome(
        connections,
        f"""WITH attributes (id, name, value) AS MATERIALIZED (VALUES (1, 'weight', '30'), (1, 'day', '2027-01-01'))
        SELECT o.id FROM orders o {join} attributes a ON a.id = o.id AND a.name = 'weight' WHERE value::numeric > 20""",
    )


def make_condition(generator, depth=0):
    number = generator.choice([0, 5, 9, generator.randrange(3000)])
    width = generator.choice([3, 50, 400, 5000])
    if depth < 2 and generator.random() < 0.7 - 0.35 * depth:
        operands = [make_condition(generator, depth + 1) for _ in range(generator.randint(2, 3))]
        return f"({generator.choice([' AND ', ' AND ', ' OR ']).join(operands)})"
    return generator.choice(
        [
            f"status = '{generator.choice(['held', 'booked', 'booked'])}'",
            f"customer_id = {number}",
            f"customer_id IN ({', '.join(str(generator.randrange(2000)) for _ in range(min(width, 150)))})",
            f"agent_id BETWEEN {number} AND {number + width // 7}",
            f"(agent_id = {number} AND amount >= 3)",
            f"id BETWEEN {number}.5 AND {number + width}.5",
            f"id IN ({number}, 4000, 20001)",
            f"created < timestamptz '2026-10-20' + interval '{width} min'",
            f"departure > timestamp '2031-06-24 12:00' - interval '{width // 10} days'",
            f"(lower(reference) = 'r{number}' AND amount > 0)",
            generator.choice(["deleted_at IS NULL", "deleted_at IS NOT NULL", "agent_id IS NULL", "amount = 2"]),
        ]
    )


def make_statement(generator):
    condition = make_condition(generator)
    columns = generator.sample(["created", "departure", "agent_id", "customer_id", "amount", "id"], 2)
    order = ", ".join(column + generator.choice(["", " DESC"]) for column in columns)
    limit = f"LIMIT {generator.choice([1, 10, 300])} OFFSET {generator.choice([0, 40])}"
    rows = f"FROM orders WHERE {condition}"
    return generator.choice(
        [
            f"SELECT count(*), sum(id) {rows}",
            f"SELECT id {rows} ORDER BY {order}, id {limit}",
            f"SELECT id {rows} ORDER BY {order}, id {limit} FOR UPDATE",
            f"SELECT DISTINCT {', '.join(columns)} {rows} ORDER BY {order} {limit}",
            f"SELECT {', '.join(columns)}, sum(id) {rows} GROUP BY 1, 2 HAVING sum(id) > 9 ORDER BY {order} {limit}",
            f"SELECT min({columns[0]}), max({columns[0]}), max({columns[1]}) {rows}",
            f"""SELECT o.id, count(b.id) FROM (SELECT * {rows}) o LEFT JOIN orders b ON b.agent_id = o.id
                GROUP BY o.id ORDER BY o.id DESC {limit}""",
            f"UPDATE orders SET customer_id = customer_id + 1, created = created + interval '1 day' WHERE {condition}",
            f"""WITH deleted AS (DELETE FROM orders WHERE id % 50 = {generator.randrange(50)} RETURNING 1)
                SELECT count(*), sum(id) {rows} AND (SELECT count(*) FROM deleted) >= 0""",
        ]
    )


@pytest.mark.parametrize("seed", range(4))
def test_random_statements_equal_postgres(connections, seed):
    generator = random.Random(seed)
    with connections[0].transaction(force_rollback=True), connections[1].transaction(force_rollback=True):
        for _ in range(60):
            assert_same_outcome(connections, make_statement(generator))
