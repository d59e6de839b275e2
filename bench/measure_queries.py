"""Times joins, subqueries, grouping and window functions on PostgreSQL and on the primary of a new local cluster.

Usage: python bench/measure_queries.py [ORDER_COUNT]
"""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
import psycopg
from support.cluster import Cluster
from support.postgres import load_query_result, run_postgres

SECONDS_PER_QUERY = 0.7
MINIMUM_RUN_COUNT = 7
SCHEMA = """
    CREATE TABLE customers (id int PRIMARY KEY, name text, region int, referrer int);
    CREATE TABLE orders (id bigint PRIMARY KEY, customer int, day date, total numeric(10,2), code text);
    CREATE TABLE items (order_id bigint, line int, product int, PRIMARY KEY (order_id, line));
    CREATE INDEX ON customers (referrer);
    CREATE INDEX ON orders (customer, day)"""
ROWS = {
    "customers": """SELECT i AS id, md5(i::text) AS name, i % 37 AS region, i / 3 AS referrer
        FROM generate_series(1, {0} / 10) i""",
    "orders": """SELECT i AS id, 1 + i::bigint * 7919 % ({0} / 10) AS customer, date '2020-01-01' + i % 1499 AS day,
        i * 31 % 99991 / 100.0 AS total, 'c' || i % 5003 AS code FROM generate_series(1, {0}) i""",
    "items": "SELECT 1 + i / 2 AS order_id, i % 2 AS line, i % 997 AS product FROM generate_series(0, {0} * 2 - 1) i",
}
JOIN = "customers c JOIN orders o ON o.customer = c.id"
QUERIES = {
    "one row": "SELECT * FROM orders WHERE id = 77",
    "one row and its parent": f"SELECT * FROM {JOIN} WHERE o.id = 77",
    "three tables, 20 rows": f"SELECT * FROM {JOIN} JOIN items ON order_id = o.id WHERE c.id = 77",
    "keyset page with a join": f"""SELECT * FROM {JOIN} WHERE (customer, day) > (77, '2021-01-01')
        ORDER BY customer, day, o.id LIMIT 20""",
    "50 keys by ANY": "SELECT * FROM orders WHERE id = ANY (ARRAY(SELECT generate_series(1, 500, 10)))",
    "LATERAL top 3 of 50": """SELECT c.id, o.day FROM customers c,
        LATERAL (SELECT day FROM orders WHERE customer = c.id ORDER BY day DESC LIMIT 3) o WHERE c.id <= 50""",
    "correlated count of 50": """SELECT id, (SELECT count(*) FROM orders WHERE customer = c.id)
        FROM customers c WHERE id <= 50""",
    "NOT EXISTS of 500": """SELECT count(*) FROM customers c
        WHERE id <= 500 AND NOT EXISTS (SELECT FROM orders WHERE customer = c.id AND day < '2020-03-01')""",
    "recursive tree": """WITH RECURSIVE t AS (SELECT 2 AS id UNION ALL SELECT c.id FROM customers c JOIN t
        ON referrer = t.id) SELECT count(*) FROM t""",
    "all orders: sum": "SELECT sum(total) FROM orders",
    "all orders: key join": f"SELECT region, sum(total) FROM {JOIN} GROUP BY 1",
    "all orders: hash join": "SELECT count(*) FROM orders JOIN customers c ON code = 'c' || c.id",
    "all orders: NOT IN": "SELECT count(*) FROM orders WHERE customer NOT IN (SELECT referrer FROM customers)",
    "all orders: groups": "SELECT max(s) FROM (SELECT sum(total) AS s FROM orders GROUP BY code) g",
    "all orders: count DISTINCT": "SELECT count(DISTINCT code) FROM orders",
    "all orders: top 10": "SELECT * FROM orders ORDER BY total DESC, id LIMIT 10",
    "all orders: window": """SELECT max(s) FROM (SELECT sum(total) OVER (PARTITION BY code ORDER BY day) AS s
        FROM orders) w""",
    "all orders: moving sum": """SELECT max(s)
        FROM (SELECT sum(customer) OVER (ORDER BY id ROWS 99 PRECEDING) AS s FROM orders) w""",
    "all orders: array_agg": """SELECT max(cardinality(a)) FROM (SELECT array_agg(id ORDER BY day) AS a
        FROM orders GROUP BY code) g""",
    "all orders: EXCEPT": "SELECT count(*) FROM (SELECT total FROM orders EXCEPT SELECT id FROM customers) e",
    "series of a million": "SELECT sum(i) FROM generate_series(1, 1000000) i",
}


def measure_query(connections: list[psycopg.Connection], query: str) -> list[float]:
    """Runs query on the connections in turn, and returns the seconds of each one's best run."""
    times: list[list[float]] = [[] for _ in connections]
    while len(times[0]) < MINIMUM_RUN_COUNT or sum(map(sum, times)) < SECONDS_PER_QUERY:
        results = []
        for connection, connection_times in zip(connections, times, strict=True):
            start_time = time.perf_counter()
            cursor = connection.execute(query, prepare=True)
            connection_times.append(time.perf_counter() - start_time)
            results.append(sorted(cursor.fetchall()))
        if results[0] != results[1]:
            sys.exit(f"the results of {query} differ: {results}")
    return [min(connection_times) for connection_times in times]


def main() -> None:
    order_count = int(sys.argv[1]) if len(sys.argv) > 1 else 40_000
    with tempfile.TemporaryDirectory() as directory, run_postgres() as postgres:
        cluster = Cluster(Path(directory))
        try:
            cluster.start(settings=[f"statement_row_budget={3 * order_count + 100_000}"])
            connections = [postgres.connect(), cluster.connect_primary()]
            for connection in connections:
                connection.execute(SCHEMA)
            for table, rows in ROWS.items():
                connections[0].execute(f"INSERT INTO {table} {rows.format(order_count)}")
                load_query_result(cluster, postgres, table, f"TABLE {table}")
            connections[0].execute("VACUUM ANALYZE")
            connections[0].execute("SET max_parallel_workers_per_gather = 0; SET jit = off")
            print("| ms, best run | PostgreSQL | Primary |\n| --- | --- | --- |")
            for name, query in QUERIES.items():
                times = " | ".join(f"{seconds * 1e3:.3g}" for seconds in measure_query(connections, query))
                print(f"| {name} | {times} |", flush=True)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
