"""Times one analyst's queries on a running cluster that has the booking night's tables, and checks their answers.

It prints a line of JSON for each query. The first run is cold if the page servers and scan workers have just started.
"""

import argparse
import json
import re
import statistics
import subprocess
import time
from pathlib import Path
from typing import Any

import psycopg

ANALYST_QUERIES = Path(__file__).resolve().parent / "workload/analyst_queries.sql"
QUERIES = {
    str(number): sql
    for number, sql in enumerate(re.findall(r"^SELECT.*", ANALYST_QUERIES.read_text(), re.MULTILINE), start=1)
}
# Nearly every row is a group. The first column of both results is the number of pairs of rows in the same group.
QUERIES["grouping"] = """SELECT sum(row_count * row_count)::bigint, count(*), max(revenue) FROM
    (SELECT count(*) AS row_count, sum(price) AS revenue FROM shipments GROUP BY customer_id, voyage_id) groups"""
QUERIES["self-join"] = """SELECT count(*), max(a.price - b.price)
    FROM shipments a JOIN shipments b USING (customer_id, voyage_id)"""
QUERIES["count"] = "SELECT count(*) FROM shipments"
QUERIES["constant"] = "SELECT 1"


def measure_query(connection: psycopg.Connection, sql: str, run_count: int) -> tuple[list[Any], list[float]]:
    """Returns the rows, which all runs must agree on, and the seconds of each run."""
    results, durations = [], []
    for _ in range(run_count):
        start_time = time.monotonic()
        results.append(connection.execute(sql).fetchall())
        durations.append(round(time.monotonic() - start_time, 4))
    assert all(rows == results[0] for rows in results), f"the runs of {sql} returned different rows"
    return results[0], durations


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cluster_file", type=Path)
    parser.add_argument("--executable", type=Path, default=Path("build/install/bin/sidedb"))
    parser.add_argument("--queries", nargs="+", choices=QUERIES, default=list(QUERIES))
    parser.add_argument("--runs", type=int, default=4)
    parser.add_argument(
        "--compare", action="store_true", help="also run each query on one worker, and compare the rows"
    )
    parser.add_argument("--stages", action="store_true", help="also print the stages of EXPLAIN ANALYZE")
    arguments = parser.parse_args()
    status = subprocess.check_output([arguments.executable, "status", "--json", "--cluster", arguments.cluster_file])
    pair_counts = set()
    with psycopg.connect(json.loads(status)["scan_url"], autocommit=True, prepare_threshold=None) as connection:
        for name in arguments.queries:
            rows, durations = measure_query(connection, QUERIES[name], arguments.runs)
            figures = {
                "query": name,
                "seconds": durations,
                "warm_median": statistics.median(durations[1:] or durations),
            }
            if name in ("grouping", "self-join"):
                figures["rows"] = str(rows)
                pair_counts.add(rows[0][0])
            if arguments.stages:
                plan = connection.execute(f"EXPLAIN ANALYZE {QUERIES[name]}")
                figures["stages"] = [line for (line,) in plan if line.startswith("Stage")]
            if arguments.compare:
                with connection.transaction():
                    connection.execute("SET LOCAL sidedb.distribution = off")
                    expected_rows, figures["one_worker_seconds"] = measure_query(connection, QUERIES[name], 1)
                assert rows == expected_rows, f"query {name} returns other rows on one worker"
            print(json.dumps(figures), flush=True)
    assert len(pair_counts) <= 1, f"the grouping and the self-join disagree on the number of pairs: {pair_counts}"


if __name__ == "__main__":
    main()
