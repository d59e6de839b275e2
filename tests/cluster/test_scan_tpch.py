"""Queries derived from TPC-H give PostgreSQL's results, after a load and after updates."""

from pathlib import Path

from support.cluster import run_psql
from support.postgres import load_query_result
from support.sql_results import run_simple_query

DIRECTORY = Path(__file__).parent / "tpch"
TABLES = ["region", "nation", "supplier", "part", "partsupp", "customer", "orders", "lineitem"]
QUERIES = (DIRECTORY / "queries.sql").read_text().split(";")[:-1]

UPDATES = """
UPDATE lineitem SET l_discount = 0.06, l_quantity = l_quantity + 3, l_shipmode = 'AIR' WHERE l_orderkey % 9 = 0;
UPDATE lineitem SET l_tax = NULL, l_receiptdate = NULL WHERE l_orderkey % 50 = 1;
DELETE FROM lineitem WHERE l_orderkey BETWEEN 1000 AND 1400;
DELETE FROM orders WHERE o_orderkey BETWEEN 1000 AND 1400;
UPDATE supplier SET s_nationkey = 4 - s_nationkey WHERE s_suppkey < 13;
UPDATE partsupp SET ps_supplycost = ps_supplycost * 1.1 WHERE ps_suppkey % 2 = 0;
UPDATE part SET p_size = 14 WHERE p_size = 2;
INSERT INTO customer VALUES (1000, 'Customer#1000', 'Avenue 1', 3, '13-555', 9999.99, 'BUILDING', 'new');
"""


def compare_queries(cluster, postgres):
    """Returns the outcomes."""
    outcomes = []
    with cluster.connect_scan() as scan, postgres.connect() as reference:
        for query in QUERIES:
            expected = run_simple_query(reference, query)
            assert expected.rows and None not in expected.rows[0], query
            assert run_simple_query(scan, query) == expected, query
            outcomes.append(expected)
    return outcomes


def test_queries_match_postgres(cluster, postgres):
    assert len(QUERIES) == 22
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-f", DIRECTORY / "schema.sql")
    run_psql(postgres.url, "-f", DIRECTORY / "data.sql", "-c", "CREATE INDEX ON lineitem (l_partkey)", "-c", "ANALYZE")
    for table in TABLES:
        load_query_result(cluster, postgres, table, f"TABLE {table}")
    loaded_outcomes = compare_queries(cluster, postgres)

    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", UPDATES)
    assert compare_queries(cluster, postgres) != loaded_outcomes
