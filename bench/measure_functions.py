"""Times scalar functions on PostgreSQL and on both endpoints of a new local cluster, each with one thread.

Usage: python bench/measure_functions.py [ROW_COUNT]
"""

import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
import psycopg
from support.cluster import Cluster
from support.postgres import load_query_result, run_postgres

REPEAT_COUNT = 5
SCHEMA = """CREATE TABLE events (
    id int PRIMARY KEY, at timestamptz, email text, amount numeric(12,2), tags text[], body jsonb)"""
ROWS = """
    SELECT i AS id, timestamptz '2020-01-01' + i * interval '617.3 s' AS at,
           'user.' || left(md5(i::text), 4 + i % 9) || '@host' || i % 977 || '.example.org' AS email,
           (i::bigint * 7919 % 1000003 / 100.0 + 1)::numeric(12,2) AS amount,
           ARRAY['t' || i % 7, 'u' || i % 31, 'all'] AS tags,
           jsonb_build_object('kind', 'k' || i % 5, 'note', md5(i::text), 'sizes', ARRAY[i % 3, i % 11],
                              'customer', jsonb_build_object('id', i, 'city', 'c' || i % 100)) AS body
    FROM generate_series(1, {}) i"""
EXPRESSIONS = [
    "id + 1",
    f"id + 1 = ANY ('{{{','.join(str(i * 37) for i in range(1000))}}}')",
    f"email = ANY ('{{{','.join(f'user{i}' for i in range(1000))}}}')",
    "'u3' = ANY (tags)",
    "tags @> '{t1,all}'",
    "array_to_string(tags || email, ',')",
    "email ~ '^user\\.[a-f]+@'",
    "regexp_replace(email, '\\d+', '#', 'g')",
    "regexp_match(email, '^([^@]+)@(.*)\\.(org|com)$')",
    "substring(email FROM '@(\\w+)')",
    "format('%s: %L', id, email)",
    "md5(email)",
    "sha256(email::bytea)",
    "translate(initcap(email), '.@', '_')",
    "sqrt(amount)",
    "ln(amount)",
    "amount ^ 1.5",
    "to_char(amount, 'FM9,999,990.00')",
    "to_char(at, 'YYYY-MM-DD HH24:MI')",
    "to_date(at::text, 'YYYY-MM-DD')",
    "at AT TIME ZONE 'Europe/Oslo'",
    "date_bin('15 min', at, '2020-01-01')",
    "body ->> 'kind'",
    "body #>> '{customer,city}'",
    """body @> '{"sizes": [2]}'""",
    "jsonb_set(body, '{customer,id}', '0')",
    """body || '{"seen": true}'""",
    "jsonb_build_object('id', id, 'email', email)",
]


def measure_query(connection: psycopg.Connection, query: str) -> tuple[float, list]:
    """Returns the seconds that query takes, and its rows."""
    start_time = time.perf_counter()
    rows = connection.execute(query).fetchall()
    return time.perf_counter() - start_time, rows


def print_times(connections: list[psycopg.Connection], row_count: int) -> None:
    print("| ns per row, best run | PostgreSQL | Primary | Scan |\n| --- | --- | --- | --- |")
    for expression in EXPRESSIONS:
        query = f"SELECT max(({expression})::text) FROM events"
        runs = [[measure_query(connection, query) for connection in connections] for _ in range(REPEAT_COUNT)]
        if any(rows != runs[0][0][1] for run in runs for _, rows in run):
            sys.exit(f"the results of {expression} differ: {runs[0]}")
        times = [f"{min(seconds for seconds, _ in column) / row_count * 1e9:.0f}" for column in zip(*runs, strict=True)]
        print(f"| `{expression[:52]}` | {' | '.join(times)} |", flush=True)


def main() -> None:
    row_count = int(sys.argv[1]) if len(sys.argv) > 1 else 50_000
    with tempfile.TemporaryDirectory() as directory, run_postgres() as postgres:
        cluster = Cluster(Path(directory))
        try:
            cluster.start(settings=["scan_worker.thread_count=1", f"statement_row_budget={2 * row_count}"])
            connections = [postgres.connect(), cluster.connect_primary(), cluster.connect_scan()]
            connections[0].execute(f"{SCHEMA}; INSERT INTO events {ROWS.format(row_count)}")
            connections[0].execute("SET max_parallel_workers_per_gather = 0; SET jit = off")
            connections[1].execute(SCHEMA)
            load_query_result(cluster, postgres, "events", "TABLE events")
            print_times(connections, row_count)
        finally:
            cluster.stop()


if __name__ == "__main__":
    main()
