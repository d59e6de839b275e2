"""The fast paths of scans give PostgreSQL's results: wide decimals, join key filters, date bounds and indexes."""

import pytest
from support.cluster import run_psql
from support.postgres import load_query_result
from support.sql_results import run_simple_query

ROW_COUNT = 60_000
SCHEMA = """
CREATE TABLE facts (id bigint PRIMARY KEY, owner int, sparse bigint, label text, day date,
    amount numeric(18,2), rate numeric(15,4), tiny numeric(3,1));
CREATE INDEX ON facts (owner DESC, day);
CREATE INDEX ON facts (label);
CREATE TABLE owners (id int PRIMARY KEY, owner bigint, sparse bigint, region int);
"""
FACTS = f"""SELECT i AS id, nullif(i * 7919::bigint % 12000, 5) AS owner,
    (i % 3000 - 1500) * 3074457345618259::bigint AS sparse, 'label ' || i % 20000 AS label,
    CASE i % 997 WHEN 0 THEN 'infinity' WHEN 1 THEN '-infinity' WHEN 2 THEN NULL
        ELSE date '1999-12-01' + i % 61 END AS day,
    CASE i % 5 WHEN 0 THEN 9999999999999999.99 WHEN 1 THEN -9999999999999999.99 + i WHEN 2 THEN NULL
        ELSE i - 30000.25 END AS amount,
    CASE i % 7 WHEN 0 THEN -99999999999.9999 WHEN 1 THEN NULL ELSE i / 10000.0 END::numeric(15,4) AS rate,
    (i % 1999 - 999) / 10.0 AS tiny
FROM generate_series(1, {ROW_COUNT}) i"""
OWNERS = """INSERT INTO owners SELECT i, nullif(i * 11 % 13000, 11), (i - 1500) * 3074457345618259::bigint, i % 50
    FROM generate_series(0, 2000) i"""
# The second load leaves stale index entries, and two entries for each of its rows.
RELOADED_FACTS = "SELECT id, owner + 1 AS owner, sparse, label || 'x' AS label, day + 1 AS day, amount, rate, tiny"
RELOADED_FACTS += " FROM facts WHERE id % 4 = 0"
CHANGES = "UPDATE facts SET owner = 4242 WHERE id IN (1, 2); DELETE FROM facts WHERE owner = 4243 AND id % 2 = 1"

DECIMAL_QUERIES = [
    "SELECT sum(amount * rate), avg(amount * rate), sum(amount * amount), sum(-(amount * amount)) FROM facts",
    "SELECT id % 35, sum(amount * (1 - rate) * (1 + rate)), avg(tiny * (amount * amount)) FROM facts GROUP BY 1",
    "SELECT sum(amount * amount * amount) FILTER (WHERE id % 5 = 1), sum(DISTINCT amount * rate * rate) FROM facts",
    "SELECT sum(amount * rate * amount), sum(amount * rate) FROM facts WHERE id < 0",
    "SELECT amount * tiny, amount + amount, amount - rate, amount * rate - amount * 0.0001, amount * owner,"
    " 2.5 * amount, amount * NULL::numeric(15,2), amount * rate > 5 FROM facts WHERE id <= 70",
    "SELECT id, sum(amount * rate) OVER (ORDER BY id ROWS 3 PRECEDING) FROM facts WHERE id <= 70",
]
JOIN_QUERIES = [
    *(
        f"SELECT count(*), sum(f.id), sum(o.id) FROM facts f {join} JOIN (SELECT * FROM owners WHERE region = 1) o"
        f" ON {condition}"
        for join in ("", "LEFT", "RIGHT", "FULL")
        for condition in ("f.owner = o.owner", "f.sparse = o.sparse", "f.owner = o.id AND f.sparse < o.sparse")
    ),
    "SELECT count(*) FROM facts f JOIN owners o ON f.owner IS NOT DISTINCT FROM o.owner WHERE region = 1",
    *(
        f"SELECT count(*) FROM facts WHERE owner {operator} (SELECT id FROM owners WHERE region = 1)"
        for operator in ("IN", "NOT IN")
    ),
    *(
        f"SELECT count(*) FROM owners o WHERE region < 9 AND {operator} (SELECT FROM facts f WHERE f.owner = o.owner)"
        for operator in ("EXISTS", "NOT EXISTS")
    ),
    *(
        f"SELECT count(*), sum(n) FROM ({subquery}) f JOIN owners o ON f.owner = o.id WHERE region = 1"
        for subquery in (
            "SELECT owner, count(*) AS n FROM facts GROUP BY 1",
            "SELECT owner, count(*) AS n FROM facts GROUP BY ROLLUP (owner)",
            "SELECT owner, id AS n FROM facts ORDER BY id LIMIT 30000",
            "SELECT owner, row_number() OVER (ORDER BY id) AS n FROM facts",
        )
    ),
    "SELECT count(*), count(f.id) FROM (owners a LEFT JOIN facts f ON f.id = a.id)"
    " JOIN owners b ON f.owner IS NOT DISTINCT FROM b.owner WHERE b.region = 1",
    "WITH RECURSIVE r (id, depth) AS (SELECT 7::bigint, 0 UNION ALL"
    " SELECT f.owner, depth + 1 FROM facts f JOIN r USING (id) WHERE depth < 9) SELECT * FROM r",
]
DATE_QUERIES = [
    f"SELECT count(*) FROM facts WHERE day {operator} date '1999-12-20' + interval '{interval}'"
    for operator in ("<", "<=", "=", "<>", ">=", ">")
    for interval in ("1 month", "36 hours")
]
# The first keeps within the dates that are computed without checks, and the second leaves them.
DATE_QUERIES += [
    f"SELECT date_trunc('month', d), d - 20, d::timestamp"
    f" FROM (SELECT date '{start}' + id::int * 7 AS d FROM facts) dates"
    for start in ("1590-01-01", "0500-01-01")
]
INDEX_QUERIES = [
    "SELECT * FROM facts WHERE owner = 4242",
    "SELECT count(*) FROM facts WHERE owner = 4243",
    "SELECT id FROM facts WHERE owner BETWEEN 11999 AND 20000 AND id > 100",
    "SELECT id, amount FROM facts WHERE owner = 7676 AND day > '1999-12-20'",
    "SELECT id FROM facts WHERE label = 'label 400'",
    "SELECT id FROM facts WHERE label = 'label 400x' AND owner > 0",
]


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", SCHEMA, "-c", OWNERS)
    run_psql(postgres.url, "-c", f"INSERT INTO facts {FACTS}")
    load_query_result(cluster, postgres, "facts", "TABLE facts")
    load_query_result(cluster, postgres, "facts", RELOADED_FACTS, "--on-conflict=replace")
    run_psql(
        postgres.url, "-c", "UPDATE facts SET owner = owner + 1, label = label || 'x', day = day + 1 WHERE id % 4 = 0"
    )
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", CHANGES)
    with cluster.connect_scan() as scan, postgres.connect() as reference:
        yield scan, reference


def assert_same_rows(connections, query):
    actual, expected = (run_simple_query(connection, query) for connection in connections)
    assert expected.sqlstate is None, expected.message
    assert actual == expected


def count_scanned_rows(cluster):
    return sum(node["metrics"]["scanned_rows"] for node in cluster.list_nodes("scan_worker"))


@pytest.mark.parametrize("query", [*DECIMAL_QUERIES, *JOIN_QUERIES, *DATE_QUERIES])
def test_query_matches_postgres(connections, query):
    assert_same_rows(connections, query)


@pytest.mark.parametrize("query", INDEX_QUERIES)
def test_selective_scan_reads_an_index_and_ignores_its_stale_entries(cluster, connections, query):
    def count_index_scans():
        return sum(node["metrics"]["index_scans"] for node in cluster.list_nodes("scan_worker"))

    previous_count = count_index_scans()
    assert_same_rows(connections, query)
    assert count_index_scans() > previous_count


def test_unselective_scan_reads_the_table(cluster, connections):
    previous_count = count_scanned_rows(cluster)
    assert_same_rows(connections, "SELECT count(*), sum(id) FROM facts WHERE owner < 6000")
    assert count_scanned_rows(cluster) - previous_count > ROW_COUNT * 0.9
