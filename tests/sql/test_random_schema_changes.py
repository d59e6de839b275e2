"""Random DDL, writes, savepoints and pipelines on three tables succeed and fail as they do in PostgreSQL."""

import itertools
import os
import random

import pytest
from support.sql_results import run_pipeline, run_simple_query

SEED_COUNT = int(os.environ.get("SIDEDB_SCHEMA_SEEDS", 3))
TABLES = ["p", "q", "r"]
# Every UPDATE assigns a constant, so that its success does not depend on the order of rows.
WRITES = [
    "INSERT INTO {table} ({column}, {other_column}) VALUES ({value}, {other_value})",
    "INSERT INTO {table} ({column}) VALUES ({value}) ON CONFLICT DO NOTHING",
    "UPDATE {table} SET {column} = {value} WHERE {other_column} = {other_value}",
    "DELETE FROM {table} WHERE {column} = {value} AND {other_column} > {other_value}",
    "SELECT * FROM {table} WHERE {column} >= {value}",
]
ALTERATIONS = [
    "ADD {column} int DEFAULT {value}",
    "ADD {column} bigint",
    "ADD {column} smallint NOT NULL DEFAULT {value}",
    "DROP {column} {behavior}",
    "RENAME {column} TO {other_column}",
    "ALTER {column} SET NOT NULL",
    "ALTER {column} DROP NOT NULL",
    "ALTER {column} SET DEFAULT {value}",
    "ALTER {column} TYPE bigint",
    "ALTER {column} TYPE smallint USING {column} / 2",
    "ADD PRIMARY KEY ({column})",
    "ADD UNIQUE ({column})",
    "ADD UNIQUE ({column}, {other_column})",
    "ADD CHECK ({column} <> {value})",
    "ADD FOREIGN KEY ({column}) REFERENCES {other_table} ({other_column}) ON DELETE CASCADE",
    "ADD FOREIGN KEY ({column}) REFERENCES {other_table} ON DELETE CASCADE",
    "DROP CONSTRAINT {table}_pkey CASCADE",
    "DROP CONSTRAINT {table}_{column}_check",
    "DROP CONSTRAINT {table}_{column}_fkey",
]
DEFINITIONS = [
    "CREATE TABLE IF NOT EXISTS {table} (a int UNIQUE, b int, c int)",
    "CREATE TABLE IF NOT EXISTS {table} (a int, b int PRIMARY KEY DEFAULT 0, d int)",
    "CREATE TABLE IF NOT EXISTS {table} (LIKE {other_table} INCLUDING ALL)",
    "CREATE INDEX ON {table} ({column} DESC, {other_column})",
    "TRUNCATE {table} {behavior}",
    "DROP TABLE {table} {behavior}",
]
STATEMENTS = WRITES * 8 + DEFINITIONS + [f"ALTER TABLE {{table}} {alteration}" for alteration in ALTERATIONS]


def draw_statement(generator):
    column, other_column = generator.sample("abcd", 2)
    return generator.choice(STATEMENTS).format(
        table=generator.choice(TABLES),
        other_table=generator.choice(TABLES),
        column=column,
        other_column=other_column,
        value=generator.randrange(8),
        other_value=generator.randrange(8),
        behavior=generator.choice(["CASCADE", "RESTRICT"]),
    )


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_schema_changes_match_postgres(cluster, postgres, seed):
    generator = random.Random(seed)
    history = []
    with postgres.connect() as reference, cluster.connect_primary() as primary:

        def compare_statement(statement):
            expected, actual = (run_simple_query(server, statement) for server in (reference, primary))
            # A row may violate several constraints, which the servers need not check in the same order.
            if not all((outcome.sqlstate or "").startswith("23") for outcome in (expected, actual)):
                assert actual == expected, "\n".join([*history, statement])
            if expected.sqlstate is None:
                history.append(statement)
            return expected.sqlstate is None

        compare_statement(f"DROP TABLE IF EXISTS {', '.join(TABLES)}")
        for _ in range(100):
            compare_statement("BEGIN")
            for _ in range(generator.randint(1, 15)):
                statement = draw_statement(generator)
                if not compare_statement(f"SAVEPOINT s; {statement}") or generator.random() < 0.1:
                    compare_statement("ROLLBACK TO s")
            compare_statement("COMMIT" if generator.random() < 0.9 else "ROLLBACK")
            for table in TABLES:
                compare_statement(f"SELECT * FROM {table}")


# These mostly succeed, and create, replace or drop the maps of a table.
MAP_CHANGES = [
    "CREATE UNIQUE INDEX IF NOT EXISTS items_code ON items (code)",
    "CREATE INDEX IF NOT EXISTS items_size ON items (size)",
    "DROP INDEX IF EXISTS items_code",
    "DROP INDEX IF EXISTS items_size",
    "ALTER TABLE items ALTER size TYPE numeric(10, {scale})",
    "ALTER TABLE items ALTER code SET NOT NULL",
    "ALTER TABLE items ALTER code DROP NOT NULL",
    "ALTER TABLE items ADD CHECK (id < 0)",
    # Without RESTART, only PostgreSQL would repeat the values drawn before a rollback.
    "ALTER SEQUENCE items_id_seq INCREMENT {key} RESTART {key}{scale}00000",
    "INSERT INTO items (code, size) VALUES (-{key}, -{key})",
    "UPDATE items SET size = -{key} WHERE id = {key}",
    "DELETE FROM items WHERE id = {key}",
]
TRUNCATIONS = [
    "TRUNCATE items",
    "TRUNCATE items RESTART IDENTITY; INSERT INTO items (code, size) SELECT i, i FROM generate_series(1, 50) i",
]
STATE_QUERIES = [
    "SELECT count(*), sum(id), sum(code), sum(size) FROM items",
    "SELECT * FROM items WHERE code < 10",
    "SELECT * FROM items WHERE size < 10",
    "SELECT indexdef FROM pg_indexes WHERE tablename = 'items'",
]


def draw_map_change(generator):
    return generator.choice(MAP_CHANGES).format(key=generator.randint(1, 9), scale=generator.randrange(3))


def draw_savepoint_block(generator):
    """The statements of a transaction block with up to three nested savepoints."""
    statements = ["BEGIN", draw_map_change(generator)]
    depth = generator.randint(1, 3)
    for level in range(depth):
        truncation = TRUNCATIONS[(depth + level) % len(TRUNCATIONS)]
        statements += [f"SAVEPOINT level_{level}", generator.choice([draw_map_change(generator), truncation])]
    for level in reversed(range(1, depth)):
        statements += [f"{generator.choice(['ROLLBACK TO', 'RELEASE'])} level_{level}", draw_map_change(generator)]
    return [*statements, "ROLLBACK TO level_0", draw_map_change(generator), "COMMIT"]


@pytest.mark.parametrize(
    ("row_count", "round_count", "seed"),
    [(20, 60, seed) for seed in range(SEED_COUNT)] + [(21_000, 3, seed) for seed in range(SEED_COUNT // 3)],
)
def test_nested_savepoints_and_pipelines_match_postgres(cluster, postgres, row_count, round_count, seed):
    generator = random.Random(seed)
    history = []
    with postgres.connect() as reference, cluster.connect_primary() as primary:

        def compare_request(run_request, request):
            history.append(str(request))
            assert run_request(primary, request) == run_request(reference, request), "\n".join(history)

        compare_request(
            run_simple_query,
            f"""DROP TABLE IF EXISTS items; CREATE TABLE items (id serial PRIMARY KEY, code int, size int);
                INSERT INTO items (code, size) SELECT i, i FROM generate_series(1, {row_count}) i""",
        )
        for _ in range(round_count):
            for statement in draw_savepoint_block(generator) + STATE_QUERIES:
                compare_request(run_simple_query, statement)
            compare_request(run_pipeline, [draw_map_change(generator) for _ in range(3)])
            for statement in STATE_QUERIES:
                compare_request(run_simple_query, statement)


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_sequence_changes_repeat_no_value(cluster, sign, seed):
    """PostgreSQL is no reference here, because its rollbacks repeat values."""
    generator = random.Random(seed)
    history = []
    values = [0]
    with cluster.connect_primary() as primary:

        def execute_and_check_values(statement):
            primary.execute(statement)
            rows = primary.execute(f"SELECT nextval('numbers') FROM generate_series(1, {generator.randrange(4)})")
            previous_value, new_values = values[-1], [sign * value for (value,) in rows]
            history.append(f"{statement}: {new_values}")
            assert all(a < b for a, b in itertools.pairwise([previous_value, *new_values])), "\n".join(history)
            values.extend(new_values)

        primary.execute(f"DROP SEQUENCE IF EXISTS numbers; CREATE SEQUENCE numbers INCREMENT {sign}")
        for _ in range(40):
            execute_and_check_values("BEGIN")
            depth = 0
            for _ in range(generator.randint(1, 12)):
                alteration = f"ALTER SEQUENCE numbers INCREMENT {sign * generator.choice([1, 2, 3, 7, 5000])}"
                undone_restart = "SAVEPOINT r; ALTER SEQUENCE numbers RESTART; SELECT nextval('numbers'); ROLLBACK TO r"
                choices = [
                    (alteration, depth),
                    (f"SAVEPOINT level_{depth}; {alteration}", depth + 1),
                    (f"SAVEPOINT level_{depth}; COMMENT ON SEQUENCE numbers IS 'x'", depth + 1),
                    (undone_restart, depth),
                ]
                if depth > 0:
                    level = generator.randrange(depth)
                    choices += [(f"ROLLBACK TO level_{level}", level + 1), (f"RELEASE level_{level}", level)]
                statement, depth = generator.choice(choices)
                execute_and_check_values(statement)
            execute_and_check_values(generator.choice(["COMMIT", "ROLLBACK", "ROLLBACK"]))
