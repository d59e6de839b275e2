"""Every scan operator agrees with PostgreSQL beyond 2^16 and 2^20 groups, partitions and matches."""

import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.cluster import run_cluster, run_psql
from support.postgres import load_query_result
from support.sql_results import is_ordered

SCHEMA = """
CREATE TABLE parcels (id int PRIMARY KEY, booking_id int, route_id int, port int, weight float8, price numeric(9, 2),
  label text);
CREATE TABLE bookings (id int PRIMARY KEY, route_id int, code bigint, label text);
CREATE TABLE routes (id int PRIMARY KEY, port int);
"""
# booking_id has 1.1 million values, and route_id 70,000 with 17 or 18 rows each. Port 0 has over 2^20 rows. The sums of
# weight are exact in any order.
ROWS = {
    "parcels": """SELECT n AS id, (n * 7919::bigint % 1100009)::int AS booking_id, nullif(n % 70001, 5) AS route_id,
        CASE WHEN n % 10 = 0 THEN n % 7 ELSE 0 END AS port, nullif(n % 1013, 7) / 4::float8 AS weight,
        (n % 99991 / 100.0)::numeric(9, 2) AS price, repeat('long ', n % 1100009 % 3) || n % 1100009 AS label
        FROM generate_series(1, 1200000) n""",
    "bookings": """SELECT n AS id, n % 80021 AS route_id, n * 1000003::bigint AS code,
        repeat('long ', n % 3) || n AS label FROM generate_series(20000, 1120000) n""",
    "routes": "SELECT n AS id, n % 1000 AS port FROM generate_series(1000, 72000) n",
}
WHOLE_PARTITION = "BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING"
AGGREGATES = "count(*) {0}, count(weight) {0}, sum(id) {0}, sum(price) {0}, avg(weight) {0}, max(label) {0}"
# {key} is booking_id and route_id in turn.
KEYED_QUERIES = {
    "ordered partition": f"""SELECT id, sum(weight / 7) OVER w, sum(price) FILTER (WHERE port = 0) OVER w,
        length(string_agg(label, ',') OVER w), (array_agg(id) OVER w)[2], bool_and(port = 0) OVER w
        FROM parcels WINDOW w AS (PARTITION BY {{key}} ORDER BY id DESC ROWS {WHOLE_PARTITION})""",
    "unordered partition": f"""SELECT id, {AGGREGATES.format("OVER w")}, cardinality(array_agg(id) OVER w)
        FROM parcels WINDOW w AS (PARTITION BY {{key}})""",
    "ranks and offsets": """SELECT id, row_number() OVER w, dense_rank() OVER w, ntile(3) OVER w, cume_dist() OVER w,
        lag(label) OVER w, nth_value(id, 2) OVER w FROM parcels WINDOW w AS (PARTITION BY {key} ORDER BY id)""",
    "moving frames": """SELECT id, sum(price) OVER w, min(weight) OVER (w RANGE 200000 PRECEDING),
        count(weight) OVER (w GROUPS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW)
        FROM parcels WINDOW w AS (PARTITION BY {key} ORDER BY id)""",
    "partial aggregates": "SELECT {key}, count(*), sum(price), avg(id), min(weight) FROM parcels GROUP BY 1",
    "hash aggregates": f"SELECT {{key}}, {AGGREGATES.format('FILTER (WHERE port < 5)')} FROM parcels GROUP BY 1",
    "distinct aggregates": "SELECT {key}, count(DISTINCT port), sum(DISTINCT id % 9) FROM parcels GROUP BY 1",
    "ordered aggregates": """SELECT {key}, array_agg(id ORDER BY -id), string_agg(label, ',' ORDER BY id),
        sum(weight / 7 ORDER BY id), percentile_disc(0.5) WITHIN GROUP (ORDER BY id),
        mode() WITHIN GROUP (ORDER BY port) FROM parcels GROUP BY 1""",
    "distinct on": "SELECT DISTINCT ON ({key}) {key}, id, label FROM parcels ORDER BY {key}, id DESC",
}
QUERIES = {
    **{
        f"{name} by {key}": query.format(key=key)
        for name, query in KEYED_QUERIES.items()
        for key in ("booking_id", "route_id")
    },
    "large partition": f"""SELECT id, rank() OVER w, lead(id, 70000) OVER w, sum(weight) OVER w,
        sum(weight / 7) OVER (w RANGE {WHOLE_PARTITION}), sum(id) OVER (w ROWS 66000 PRECEDING), ntile(70000) OVER w
        FROM parcels WINDOW w AS (PARTITION BY port ORDER BY id)""",
    "large peer group": "SELECT id, rank() OVER w, count(*) OVER w FROM parcels WINDOW w AS (ORDER BY port)",
    "large group": """SELECT port, count(DISTINCT label), md5(string_agg(label, ',' ORDER BY id)),
        (array_agg(id ORDER BY -id))[1050000], percentile_cont(0.99) WITHIN GROUP (ORDER BY id)
        FROM parcels GROUP BY 1""",
    "groups in key order": "SELECT id, count(*), sum(price) FROM parcels GROUP BY id",
    "text groups": "SELECT label, port, count(*), sum(id) FROM parcels GROUP BY 1, 2",
    "grouping sets": """SELECT booking_id, route_id, grouping(booking_id, route_id), sum(id) FROM parcels
        GROUP BY GROUPING SETS (booking_id, route_id, ())""",
    "distinct": "SELECT DISTINCT label FROM parcels",
    "sort": "SELECT id FROM parcels ORDER BY label DESC, id",
    "top rows": "SELECT id FROM parcels ORDER BY booking_id, id LIMIT 70000 OFFSET 66000",
    "large offset": "SELECT id FROM parcels ORDER BY weight, id LIMIT 70000 OFFSET 1050000",
    "dense join": "SELECT p.id, r.port FROM parcels p JOIN routes r ON r.id = route_id",
    "hash join": "SELECT p.id, b.label FROM parcels p JOIN bookings b ON b.id = booking_id",
    "sparse join": "SELECT p.id, b.id FROM parcels p LEFT JOIN bookings b ON code = booking_id * 1000003::bigint",
    "full join on text": "SELECT p.id, b.id FROM parcels p FULL JOIN bookings b USING (label)",
    "join with duplicates": "SELECT p.id, b.id FROM parcels p JOIN bookings b USING (route_id) WHERE b.id < 110000",
    "matches of one key": """SELECT p.id, b.id FROM (SELECT id, port FROM parcels WHERE id > 9) p
        JOIN bookings b ON p.port = b.id - 20000""",
    "range join": """SELECT p.id, r.id FROM parcels p
        JOIN routes r ON booking_id > r.port * 500000 AND p.id > r.id AND r.id < 1003""",
    "inequality join": "SELECT p.id, r.id FROM parcels p LEFT JOIN routes r ON p.id > r.port * 600000 AND r.id < 1003",
    "nested loop join": """SELECT p.id, r.id FROM parcels p
        LEFT JOIN routes r ON (p.port = r.port OR p.id = r.id) AND r.id < 1003""",
    "cross join": "SELECT a.id, b.id FROM routes a, routes b WHERE b.id < 1016",
    "semi join": "SELECT id FROM bookings b WHERE EXISTS (SELECT FROM parcels WHERE booking_id = b.id AND id <> b.id)",
    "anti join": "SELECT id FROM parcels p WHERE NOT EXISTS (SELECT FROM bookings WHERE label = p.label)",
    "mark join": """SELECT id, id IN (SELECT booking_id FROM parcels), id NOT IN (SELECT route_id FROM parcels)
        FROM bookings""",
    "scalar subquery": "SELECT id, (SELECT code FROM bookings WHERE id = booking_id) FROM parcels",
    "lateral limit": """SELECT p.id, b.code FROM parcels p,
        LATERAL (SELECT code FROM bookings WHERE id = booking_id ORDER BY code LIMIT 1) b""",
    "union": "SELECT booking_id FROM parcels UNION SELECT id FROM bookings",
    "intersect": "SELECT label FROM parcels INTERSECT SELECT label FROM bookings",
    "intersect all": "SELECT route_id FROM parcels INTERSECT ALL SELECT route_id FROM bookings",
    "except all": "SELECT booking_id FROM parcels EXCEPT ALL SELECT id FROM bookings",
    "materialized query": """WITH totals AS MATERIALIZED (SELECT booking_id AS id, sum(id) FROM parcels GROUP BY 1)
        SELECT a.id, a.sum - b.sum FROM totals a JOIN totals b ON a.id = b.id + 1""",
    "recursion": """WITH RECURSIVE r (n) AS (SELECT id FROM routes UNION SELECT n + 70000 FROM r WHERE n < 1100000)
        TABLE r""",
    "lateral functions": "SELECT id, n, v FROM routes, generate_series(1, id % 17) n, unnest(ARRAY[id, port]) v",
    "large array": "SELECT * FROM unnest(ARRAY(SELECT booking_id FROM parcels ORDER BY id)) WITH ORDINALITY",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, postgres):
    settings = ["scan_worker.thread_count=3", f"scan_worker.memory_bytes={2 << 30}"]
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=settings) as started_cluster:
        for url in (postgres.url, started_cluster.primary_url):
            run_psql(url, "-c", SCHEMA)

        def fill_table(table):
            run_psql(postgres.url, "-c", f"INSERT INTO {table} {ROWS[table]}", "-c", f"VACUUM ANALYZE {table}")
            load_query_result(started_cluster, postgres, table, f"TABLE {table}")

        with ThreadPoolExecutor() as pool:
            list(pool.map(fill_table, ROWS))
        yield started_cluster


def compute_result_digest(url, setting_statement, query):
    """Returns the row count and a hash of the rows, which depends on their order only if query has ORDER BY."""
    command = ["psql", "-Xq", "--set=ON_ERROR_STOP=1", url, "-c", setting_statement, "-c", f"COPY ({query}) TO STDOUT"]
    result = subprocess.run(command, capture_output=True, timeout=600)
    assert result.returncode == 0, f"{setting_statement}: {result.stderr.decode()}"
    rows = result.stdout.splitlines()
    return len(rows), hash(result.stdout) if is_ordered(query) else sum(map(hash, rows))


@pytest.mark.parametrize("name", QUERIES)
def test_operator_agrees_with_postgres(cluster, postgres, name):
    query = QUERIES[name]
    assert "┌" in run_psql(cluster.scan_url, "-c", f"EXPLAIN {query}"), "the query runs on the row executor"
    sessions = [
        (postgres.url, "SET work_mem = '512MB'; SET jit = off; SET max_parallel_workers_per_gather = 0"),
        (cluster.scan_url, "SET sidedb.distribution = off"),
        (cluster.scan_url, "SET sidedb.distribution = always"),
    ]
    with ThreadPoolExecutor() as pool:
        expected, local, distributed = pool.map(lambda session: compute_result_digest(*session, query), sessions)
    assert expected[0] > 0
    assert (local, distributed) == (expected, expected)
