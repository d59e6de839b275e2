"""Compares the CPU time of queries that ORMs write on PostgreSQL and on all nodes of a new local cluster.

Usage: python bench/measure_orm_queries.py [TICKET_COUNT [NAME_PART]]
Each query is prepared and runs with random parameters. The idle CPU time of the cluster is subtracted.
"""

import random
import sys
import tempfile
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests"))
import psycopg
from support.cluster import run_cluster
from support.postgres import load_query_result, run_postgres

MAXIMUM_RUN_COUNT = 400
SECONDS_PER_QUERY = 2
SCHEMA = """
    CREATE TABLE teams (id int PRIMARY KEY, name text, plan text);
    CREATE TABLE people (id int PRIMARY KEY, team_id int, email text, is_active boolean);
    CREATE TABLE tickets (id bigint PRIMARY KEY, team_id int, author_id int, assignee_id int, state text,
        created_at timestamp, closed_at timestamp, title text);
    CREATE TABLE labels (id int PRIMARY KEY, name text);
    CREATE TABLE ticket_labels (id bigint PRIMARY KEY, ticket_id bigint, label_id int);
    CREATE UNIQUE INDEX ON people (email);
    CREATE INDEX ON people (is_active);
    CREATE INDEX ON people (team_id);
    CREATE INDEX ON teams (plan);
    CREATE INDEX ON tickets (state);
    CREATE INDEX ON tickets (closed_at);
    CREATE INDEX ON tickets (team_id);
    CREATE INDEX ON tickets (author_id);
    CREATE INDEX ON tickets (assignee_id);
    CREATE INDEX ON tickets (created_at);
    CREATE INDEX ON ticket_labels (label_id);
    CREATE INDEX ON ticket_labels (ticket_id)"""
ROWS = {
    "teams": """SELECT i AS id, 'team' || i AS name, CASE WHEN i % 10 = 0 THEN 'paid' ELSE 'free' END AS plan
        FROM generate_series(1, 1000) i""",
    "people": """SELECT i AS id, 1 + i % 1000 AS team_id, 'p' || i AS email, i % 9 > 0 AS is_active
        FROM generate_series(1, {0} / 10) i""",
    "tickets": """SELECT i AS id, 1 + i * 31 % 997 AS team_id, 1 + i * 7919 % ({0} / 10) AS author_id,
        1 + i * 104729 % ({0} / 10 - 1) AS assignee_id, CASE WHEN i % 5003 = 0 THEN 'blocked' WHEN i % 11 = 0
        THEN 'closed' ELSE 'open' END AS state, timestamp '2025-01-01' + i * interval '1 min' AS created_at,
        CASE WHEN i % 11 = 0 THEN timestamp '2025-01-02' + i * interval '1 min' END AS closed_at,
        md5(i::text) AS title FROM generate_series(1::bigint, {0}) i""",
    "labels": "SELECT i AS id, 'label' || i AS name FROM generate_series(1, 20) i",
    "ticket_labels": """SELECT i AS id, 1 + i / 2 AS ticket_id, 1 + i * 7 % 19 AS label_id
        FROM generate_series(0::bigint, {0} * 2 - 1) i""",
}
TICKETS = "SELECT t.* FROM tickets t"
AUTHORS = f"{TICKETS} JOIN people p ON p.id = t.author_id"
LABELS = f"{TICKETS} JOIN ticket_labels tl ON tl.ticket_id = t.id"
# %(n)s is a random number from 1 to 900.
QUERIES = {
    "by key": f"{TICKETS} WHERE id = %(n)s",
    "by parent": f"{TICKETS} WHERE author_id = %(n)s",
    "parent and state": f"{TICKETS} WHERE state = 'open' AND author_id = %(n)s",
    "parents, not closed": f"{TICKETS} WHERE closed_at IS NULL AND author_id IN (%(n)s, %(n)s + 1)",
    "rare state in a team": f"{TICKETS} WHERE team_id = %(n)s AND state = 'blocked'",
    "newest open": f"{TICKETS} WHERE state = 'open' ORDER BY created_at DESC LIMIT 20",
    "newest blocked": f"{TICKETS} WHERE state = 'blocked' ORDER BY created_at DESC LIMIT 20",
    "newest of a team": f"{TICKETS} WHERE team_id = %(n)s ORDER BY created_at DESC, id DESC LIMIT 20",
    "author or assignee": f"{TICKETS} WHERE author_id = %(n)s OR assignee_id = %(n)s",
    "second sort key": f"{TICKETS} ORDER BY author_id DESC, title LIMIT 20",
    "min and max": "SELECT min(created_at), max(created_at) FROM tickets",
    "timestamptz range": f"""{TICKETS} WHERE created_at >= timestamptz '2025-01-02' + %(n)s * interval '1 min'
        AND created_at < timestamptz '2025-01-02 00:20' + %(n)s * interval '1 min'""",
    "count in a team": "SELECT count(*) FROM tickets WHERE team_id = %(n)s",
    "page with counts": """SELECT p.id, count(t.id) FROM people p LEFT JOIN tickets t ON t.author_id = p.id
        GROUP BY p.id ORDER BY p.id LIMIT 20""",
    "join by email": f"{AUTHORS} WHERE t.state = 'open' AND p.email = 'p' || %(n)s",
    "join, selective parent": f"{AUTHORS} WHERE t.state = 'open' AND t.closed_at IS NULL AND p.team_id = %(n)s",
    "join, selective child": f"{AUTHORS} WHERE p.is_active = true AND t.assignee_id = %(n)s",
    "join, rare state": f"{AUTHORS} WHERE p.is_active = true AND t.state = 'blocked'",
    "join, newest": f"{AUTHORS} WHERE p.is_active = true ORDER BY t.created_at DESC LIMIT 20",
    "join, range": f"""{TICKETS} JOIN teams m ON m.id = t.team_id WHERE m.plan = 'free'
        AND t.created_at BETWEEN '2025-01-02' AND '2025-01-02 00:30'""",
    "label of an author": f"{LABELS} WHERE tl.label_id = 3 AND t.author_id = %(n)s",
    "label by name": f"{LABELS} JOIN labels l ON l.id = label_id WHERE l.name = 'label3' AND t.author_id = %(n)s",
    "newest with a label": f"{LABELS} WHERE tl.label_id = 3 ORDER BY t.created_at DESC LIMIT 20",
    "exists a label": f"""{TICKETS} WHERE author_id = %(n)s
        AND EXISTS (SELECT FROM ticket_labels WHERE ticket_id = t.id AND label_id = 3)""",
}


def read_cpu_seconds(process_ids: list[int]) -> float:
    paths = [path for process_id in process_ids for path in Path(f"/proc/{process_id}/task").glob("*/schedstat")]
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9


def measure_query(connection: psycopg.Connection, process_ids: list[int], query: str, idle_rate: float) -> float:
    """Returns the CPU microseconds of one execution."""
    generator = random.Random(0)
    run_count = 0
    start_time, start_cpu = time.monotonic(), read_cpu_seconds(process_ids)
    while run_count < MAXIMUM_RUN_COUNT and time.monotonic() < start_time + SECONDS_PER_QUERY:
        connection.execute(query, {"n": generator.randint(1, 900)}, prepare=True)
        run_count += 1
    cpu_seconds = read_cpu_seconds(process_ids) - start_cpu - idle_rate * (time.monotonic() - start_time)
    return cpu_seconds / run_count * 1e6


def main() -> None:
    ticket_count = int(sys.argv[1]) if len(sys.argv) > 1 else 500_000
    name_part = sys.argv[2] if len(sys.argv) > 2 else ""
    with (
        tempfile.TemporaryDirectory() as directory,
        run_postgres() as postgres,
        run_cluster(Path(directory)) as cluster,
    ):
        reference, primary = postgres.connect(), cluster.connect_primary()
        for connection in (reference, primary):
            connection.execute(SCHEMA)
        for table, rows in ROWS.items():
            reference.execute(f"INSERT INTO {table} {rows.format(ticket_count)}")
            load_query_result(cluster, postgres, table, f"TABLE {table}")
        reference.execute("VACUUM ANALYZE")
        reference.execute("SET max_parallel_workers_per_gather = 0; SET jit = off")
        primary.execute("SET sidedb.offload = off; SET sidedb.statement_row_budget = 100000000")
        process_ids = [node["pid"] for node in cluster.get_status()["nodes"]]
        time.sleep(3)
        idle_rate = -read_cpu_seconds(process_ids)
        time.sleep(1)
        idle_rate += read_cpu_seconds(process_ids)
        print("| CPU µs | PostgreSQL | SideDB | Ratio |\n| --- | --- | --- | --- |")
        for name, query in QUERIES.items():
            if name_part not in name:
                continue
            results = [sorted(each.execute(query, {"n": 77}), key=repr) for each in (reference, primary)]
            if results[0] != results[1]:
                sys.exit(f"the results of {name} differ: {results}")
            for _ in range(2):  # the first pass warms the caches
                expected = measure_query(reference, [reference.info.backend_pid], query, 0)
                measured = measure_query(primary, process_ids, query, idle_rate)
            print(f"| {name} | {expected:.0f} | {measured:.0f} | {measured / expected:.1f} |", flush=True)


if __name__ == "__main__":
    main()
