"""Times constraints and DDL on SideDB and on PostgreSQL, alternately. Prints a Markdown table of medians and maxima.

Usage: PYTHONPATH=tests python bench/measure_schema_changes.py NEW_DIRECTORY ROW_COUNT...
"""

import collections
import shutil
import statistics
import sys
import time
from pathlib import Path

import psycopg
from support.cluster import Cluster
from support.postgres import Postgres, load_query_result, run_postgres

RUN_COUNT = 3
SCHEMA = """
    DROP TABLE IF EXISTS orders, customers;
    CREATE TABLE customers (id int PRIMARY KEY);
    CREATE TABLE orders (id bigint NOT NULL, customer int, code text, total numeric(10,2), note text)"""
SINGLE_INSERT_COUNT = 1000


def select_orders(first_id: int, last_id: int, customer_count: int) -> str:
    return (
        f"SELECT i AS id, abs(i * 7919::bigint) % {customer_count} AS customer, md5(i::text) AS code,"
        f" abs(i) % 1000 AS total, 'note ' || i % 97 AS note FROM generate_series({first_id}, {last_id}) i"
    )


def list_steps(row_count: int) -> dict[str, list[str]]:
    def insert_orders(batch: int) -> list[str]:
        return [f"INSERT INTO orders {select_orders(-10_000 * batch, -10_000 * batch + 9_999, row_count // 10)}"]

    def insert_single_orders(batch: int) -> list[str]:
        ids = range(-10_000 * batch, -10_000 * batch + SINGLE_INSERT_COUNT)
        inserts = [f"INSERT INTO orders VALUES ({i}, {i % 100}, '{i * 7919 % 1_000_003:x}', 1, '')" for i in ids]
        return ["BEGIN", *inserts, "COMMIT"]

    return {
        "ADD PRIMARY KEY": ["ALTER TABLE orders ADD PRIMARY KEY (id)"],
        "CREATE INDEX": ["CREATE INDEX ON orders (customer)"],
        "INSERT of 10,000 rows": insert_orders(1),
        "1,000 single INSERTs": insert_single_orders(2),
        "SET NOT NULL": ["ALTER TABLE orders ALTER note SET NOT NULL"],
        "ADD CHECK": ["ALTER TABLE orders ADD CHECK (total >= 0)"],
        "ADD FOREIGN KEY": ["ALTER TABLE orders ADD FOREIGN KEY (customer) REFERENCES customers ON DELETE CASCADE"],
        "INSERT of 10,000 rows, with both": insert_orders(3),
        "1,000 single INSERTs, with both": insert_single_orders(4),
        "CREATE UNIQUE INDEX": ["CREATE UNIQUE INDEX ON orders (code)"],
        "INSERT of 10,000 rows, also UNIQUE": insert_orders(5),
        "1,000 single INSERTs, also UNIQUE": insert_single_orders(6),
        "Cascading DELETE of 100 parents": ["DELETE FROM customers WHERE id < 100"],
        "ADD COLUMN with a default": ["ALTER TABLE orders ADD state text NOT NULL DEFAULT 'new'"],
        "ALTER TYPE with a rewrite": ["ALTER TABLE orders ALTER total TYPE numeric(14,4)"],
        "TRUNCATE": ["TRUNCATE orders"],
    }


def fill_tables(cluster: Cluster, postgres: Postgres, row_count: int) -> None:
    queries = {
        "customers": f"SELECT generate_series(0, {row_count // 10 - 1}) AS id",
        "orders": select_orders(1, row_count, row_count // 10),
    }
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        primary.execute(SCHEMA)
        reference.execute(SCHEMA)
        for table, query in queries.items():
            reference.execute(f"INSERT INTO {table} {query}; ANALYZE {table}")
            load_query_result(cluster, postgres, table, f"TABLE {table}")


def measure_milliseconds(connection: psycopg.Connection, statements: list[str]) -> float:
    start_time = time.monotonic()
    for statement in statements:
        connection.execute(statement)
    return (time.monotonic() - start_time) * 1000


def print_measurements(cluster: Cluster, postgres: Postgres, row_count: int) -> None:
    times: dict[str, list[list[float]]] = collections.defaultdict(list)
    for _ in range(RUN_COUNT):
        fill_tables(cluster, postgres, row_count)
        with cluster.connect_primary() as primary, postgres.connect() as reference:
            for name, statements in list_steps(row_count).items():
                times[name].append([measure_milliseconds(server, statements) for server in (primary, reference)])
    print(f"| {row_count:,} rows | SideDB, ms | PostgreSQL, ms |\n| --- | --- | --- |")
    for name, runs in times.items():
        cells = [f"{statistics.median(column):.1f} ({max(column):.1f})" for column in zip(*runs, strict=True)]
        print(f"| {name} | {' | '.join(cells)} |", flush=True)


def main() -> None:
    cluster = Cluster(Path(sys.argv[1]))
    try:
        cluster.start()
        with run_postgres() as postgres:
            for row_count in sys.argv[2:]:
                print_measurements(cluster, postgres, int(row_count))
    finally:
        cluster.stop()
        shutil.rmtree(cluster.directory / "data", ignore_errors=True)


if __name__ == "__main__":
    main()
