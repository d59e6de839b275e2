"""Random DDL, writes and savepoints on three small tables succeed and fail as they do in PostgreSQL."""

import os
import random

import pytest
from support.sql_results import run_simple_query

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
