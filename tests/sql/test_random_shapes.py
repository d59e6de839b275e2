"""Seeded random joins, subqueries, frames and limits give PostgreSQL's rows, on concurrent threads and connections.

SIDEDB_QUERY_SEEDS=100 runs more seeds, and SIDEDB_FIRST_QUERY_SEED=1000 other ones.
"""

from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import run_cluster, run_psql
from support.postgres import load_query_result
from support.random_shapes import COLUMNS, TABLE_ROW_COUNTS, ShapeGenerator
from support.sql_results import run_simple_query
from test_random_queries import SEEDS, Comparison

# PostgreSQL's planner divides two constants whatever their FILTER.
DIVISION_BY_ZERO = "22012"
CONNECTION_COUNT = 4
QUERIES_PER_CONNECTION = 100


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    settings = ["scan_worker.thread_count=4", "scan_worker.memory_bytes=2147483648", "statement_row_budget=100000000"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as started_cluster:
        yield started_cluster


@pytest.fixture(scope="module", params=SEEDS)
def seed(request, cluster, postgres):
    generator = ShapeGenerator(request.param)
    schema = "".join(f"DROP TABLE IF EXISTS {name}; CREATE TABLE {name} {COLUMNS};" for name in TABLE_ROW_COUNTS)
    inserts = {
        name: f"INSERT INTO {name} VALUES {generator.generate_rows(count)};"
        for name, count in TABLE_ROW_COUNTS.items()
        if count
    }
    run_psql(postgres.url, input=schema + "".join(inserts.values()) + "ANALYZE")
    run_psql(cluster.primary_url, input=schema + inserts["few"] + inserts["more"])
    load_query_result(cluster, postgres, "large", "TABLE large")
    return request.param


@pytest.mark.parametrize(("endpoint", "maximum_refused_share"), [("scan", 0.15), ("primary", 0.02)])
def test_random_shapes(cluster, postgres, seed, endpoint, maximum_refused_share):
    connect = cluster.connect_scan if endpoint == "scan" else cluster.connect_primary

    def run_queries(connection_index):
        generator = ShapeGenerator(seed * CONNECTION_COUNT + connection_index)
        # A sorted grouping would lose the order of its input.
        with connect() as connection, postgres.connect(options="-c jit=off -c enable_sort=off") as reference:
            queries = [generator.generate_query() for _ in range(QUERIES_PER_CONNECTION)]
            return [(query, *(run_simple_query(each, query) for each in (connection, reference))) for query in queries]

    comparison = Comparison()
    with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
        for results in pool.map(run_queries, range(CONNECTION_COUNT)):
            for query, actual, expected in results:
                assert expected.sqlstate in (None, "0A000", DIVISION_BY_ZERO), (query, expected.message)
                if expected.sqlstate != DIVISION_BY_ZERO:
                    comparison.add_outcomes(query, actual, expected)
    comparison.check_counts(maximum_refused_share, minimum_nonempty_share=0.4)
