"""Random loads of every mode, DDL and writes on one table leave the rows that the same steps leave in PostgreSQL."""

import os
import random

import pytest
from support.loading import write_csv
from support.sql_results import run_simple_query

SEED_COUNT = int(os.environ.get("SIDEDB_LOAD_DDL_SEEDS", 1))
WRITES = [
    "INSERT INTO items (id, {column}) VALUES ({key}, '{value}') ON CONFLICT (id) DO UPDATE SET {column} = '{value}'",
    "INSERT INTO items (id) SELECT generate_series({key}, {key} + 9) ON CONFLICT DO NOTHING",
    "UPDATE items SET {column} = '{value}' WHERE id BETWEEN {key} AND {key} + 20",
    "UPDATE items SET {column} = NULL WHERE {other_column} = '{value}'",
    "DELETE FROM items WHERE id BETWEEN {key} AND {key} + 9",
    "DELETE FROM items WHERE {column} = '{value}' AND id < {key}",
]
ALTERATIONS = [
    "ADD {column} int DEFAULT {value}",
    "ADD {column} smallint NOT NULL DEFAULT {value}",
    "ADD {column} varchar(8) DEFAULT '{value}'",
    "ADD {column} numeric(8) DEFAULT {value}",
    "ADD {column} int",
    "DROP {column}",
    "RENAME {column} TO {other_column}",
    "ALTER {column} TYPE bigint USING {column}::bigint",
    "ALTER {column} TYPE bigint",
    "ALTER {column} TYPE text",
    "ALTER {column} TYPE numeric(12)",
    "ALTER {column} TYPE numeric(30)",
    "ALTER {column} SET DEFAULT '{value}'",
    "ALTER {column} DROP NOT NULL",
    "ALTER {column} SET NOT NULL",
    "ALTER id TYPE bigint",
    "DROP CONSTRAINT items_pkey, ADD PRIMARY KEY (id)",
]
DEFINITIONS = [
    *["CREATE INDEX by_{column} ON items ({column})"] * 3,
    "CREATE INDEX by_{column} ON items ({column} DESC, id)",
    "DROP INDEX by_{column}",
    "TRUNCATE items",
]
STATEMENTS = WRITES * 2 + DEFINITIONS + [f"ALTER TABLE items {alteration}" for alteration in ALTERATIONS]


class TableComparison:
    def __init__(self, cluster, reference, primary, scan, seed, key_count):
        self.cluster, self.reference, self.primary, self.scan = cluster, reference, primary, scan
        self.generator = random.Random(seed)
        self.key_count = key_count
        self.history = []

    def compare_statement(self, statement, *connections):
        expected = run_simple_query(self.reference, statement)
        for connection in connections or [self.primary]:
            actual = run_simple_query(connection, statement)
            if actual != expected:
                different_rows = sorted(set(actual.rows) ^ set(expected.rows), key=repr)[:6]
                endpoint = "scan" if connection is self.scan else "primary"
                summary = f"{endpoint}: {actual.message!r}, expected {expected.message!r}, rows {different_rows}"
                pytest.fail("\n".join([*self.history, statement, summary]))
        if expected.sqlstate is None and not statement.startswith("SELECT"):
            self.history.append(statement)
        return expected.sqlstate is None

    def list_value_columns(self):
        return [column.name for column in self.reference.execute("TABLE items LIMIT 0", prepare=False).description[1:]]

    def draw_statement(self):
        column, other_column = self.generator.sample("abcd", 2)
        return self.generator.choice(STATEMENTS).format(
            column=column,
            other_column=other_column,
            key=self.generator.randrange(self.key_count),
            value=self.generator.randrange(50),
        )

    def run_transaction(self):
        self.compare_statement("BEGIN")
        for _ in range(self.generator.randint(1, 5)):
            if not self.compare_statement(f"SAVEPOINT s; {self.draw_statement()}") or self.generator.random() < 0.3:
                self.compare_statement("ROLLBACK TO s")
        self.compare_rows(self.primary)
        self.compare_statement("COMMIT" if self.generator.random() < 0.8 else "ROLLBACK")

    def run_load(self, mode):
        columns = [] if mode == "delete" else self.list_value_columns()
        if mode == "update":
            if not columns:
                return
            columns = self.generator.sample(columns, self.generator.randint(1, len(columns)))
        keys = self.generator.sample(range(self.key_count), self.key_count * (1 if mode == "delete" else 8) // 10)
        rows = [(key, *self.generator.choices(range(50), k=len(columns))) for key in keys]
        path = write_csv(self.cluster.directory / "items.csv", rows, ["id", *columns])
        self.history.append(f"-- load {mode} {columns}")
        options = ["--table=items", f"--mode={mode}", "--on-conflict=replace"]
        result = self.cluster.run_command("load", *options, path, check=False)
        assert result.returncode == 0, "\n".join([*self.history, result.stderr])

        names = ", ".join(["id", *columns])
        self.reference.execute(f"CREATE TEMPORARY TABLE input AS SELECT {names} FROM items LIMIT 0", prepare=False)
        with self.reference.cursor().copy("COPY input FROM STDIN CSV HEADER") as copy:
            copy.write(path.read_text())
        assignments = ", ".join(f"{column} = input.{column}" for column in columns)
        delete = "DELETE FROM items USING input WHERE items.id = input.id"
        statements = {
            "upsert": f"{delete}; INSERT INTO items TABLE input",
            "update": f"UPDATE items SET {assignments} FROM input WHERE items.id = input.id",
            "delete": delete,
            "replace-table": "TRUNCATE items; INSERT INTO items TABLE input",
        }
        self.reference.execute(f"{statements[mode]}; DROP TABLE input", prepare=False)

    def compare_rows(self, *connections):
        key, value = self.generator.randrange(self.key_count), self.generator.randrange(50)
        columns = self.list_value_columns()
        sums = "".join(f", sum(id * {column}::bigint), count({column}), max({column})" for column in columns)
        queries = [
            f"SELECT count(*){sums} FROM items",
            f"SELECT * FROM items WHERE id IN ({key}, {key // 2}, {key // 3})",
            f"SELECT * FROM items WHERE id < {key} ORDER BY id DESC LIMIT 30",
            *(f"SELECT count(*), sum(id) FROM items WHERE {column} = '{value}'" for column in columns),
            *(f"SELECT * FROM items ORDER BY {column} DESC, id LIMIT 20" for column in columns[-1:]),
        ]
        for query in queries:
            self.compare_statement(query, *connections)

    def run_step(self):
        choice = self.generator.random()
        if choice < 0.3:
            self.run_load(self.generator.choice(["upsert", "update", "update", "delete", "replace-table"]))
        elif choice < 0.5:
            self.run_transaction()
        else:
            while not self.compare_statement(self.draw_statement()):
                pass
        if self.generator.random() < 0.5:
            self.compare_rows(self.primary, self.scan)


# With 32,000 keys, loaders build the indexes and rewrite the table.
@pytest.mark.parametrize(("key_count", "step_count"), [(200, 80), (32_000, 25)])
@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_random_loads_and_ddl_match_postgres(cluster, postgres, seed, key_count, step_count):
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("SET sidedb.statement_row_budget = 1000000")
        comparison = TableComparison(cluster, reference, primary, scan, seed, key_count)
        comparison.compare_statement(
            "DROP TABLE IF EXISTS items; CREATE TABLE items (id int PRIMARY KEY, a int, b text)"
        )
        comparison.run_load("upsert")
        for _ in range(step_count):
            comparison.run_step()
        comparison.compare_rows(primary, scan)
