"""The analysts' queries print under psql exactly what they print on PostgreSQL."""

from support.cluster import WORKLOAD_DIRECTORY, run_psql
from support.postgres import load_query_result

ROW_COUNT = 60_000
ANALYST_QUERIES = WORKLOAD_DIRECTORY / "analyst_queries.sql"

CREATE_GENERATOR = """
CREATE FUNCTION draw(key bigint, salt int, bound int) RETURNS int IMMUTABLE
  RETURN abs(hashint8extended(key, salt) % bound);
CREATE FUNCTION pick(key bigint, salt int, VARIADIC words text[]) RETURNS text IMMUTABLE
  RETURN words[1 + draw(key, salt, cardinality(words))];
CREATE FUNCTION generate_shipment(id bigint, refresh int) RETURNS shipments IMMUTABLE RETURN ROW(
  id, 1 + draw(id, 1, 300), 1 + draw(id + refresh, 2, 500),
  pick(id + refresh, 3, 'DELIVERED', 'CANCELLED', 'REQUESTED'),
  pick(id, 4, 'CNSHA', 'SGSIN', 'NLRTM'), pick(id, 5, 'USLAX', 'DEHAM'), pick(id, 6, 'ARCU', 'BLTU', 'CRSU'),
  pick(id, 7, '45G1', '42U1'), 1 + draw(id, 8, 20), 1000 + draw(id + refresh, 9, 2500000) / 100.0,
  draw(id + refresh, 10, 3000000) / 100.0, pick(id, 11, 'USD', 'EUR'), pick(id, 12, 'FOB', 'CIF', 'EXW'),
  draw(id, 13, 25) = 0, timestamptz '2022-01-01' + id * interval '10 minutes', date '2022-01-01' + id::int / 144,
  CASE WHEN draw(id, 14, 20) > 0 THEN date '2022-01-01' + id::int / 144 + draw(id, 15, 900) * interval '1 hour' END,
  'CR-' || id, md5(id::text)::uuid, 'Zür Trading', 'Harbour Drive', 'São Logistics',
  draw(id, 16, 90000) || pick(id, 17, ' Hamburg, Germany', ' Busan, South Korea'),
  draw(id, 18, 900) || pick(id, 19, ' crates of lithium modules ', ' bales of cotton ') || draw(id, 20, 5000),
  pick(id + refresh, 21, 'Customs inspection requested', E'Freight prepaid.\\nSee "notes".', NULL), 0, refresh
)::shipments;
"""

UPDATES = """
UPDATE shipments SET price = price + 10.25, revision = revision + 1, status = 'CANCELLED'
  WHERE shipment_id BETWEEN 500 AND 2500;
UPDATE shipments SET origin_port = 'ZADUR', estimated_arrival = NULL WHERE customer_id = 7;
DELETE FROM shipments WHERE shipment_id BETWEEN 30000 AND 31000;
UPDATE voyages SET booked_containers = booked_containers + 3 WHERE voyage_id <= 40;
INSERT INTO booking_events (shipment_id, voyage_id, container_count) VALUES (1, 1, 5), (2, 2, 7);
"""


def assert_same_output(cluster, postgres):
    expected = run_psql(postgres.url, "-f", ANALYST_QUERIES)
    assert "(0 rows)" not in expected
    assert run_psql(cluster.scan_url, "-f", ANALYST_QUERIES) == expected


def test_analyst_queries_match_postgres(cluster, postgres):
    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
    assert run_psql(cluster.scan_url, "-f", ANALYST_QUERIES) == run_psql(postgres.url, "-f", ANALYST_QUERIES)

    generate_rows = "INSERT INTO shipments SELECT s.* FROM generate_series({}) id, generate_shipment(id, {}) s"
    run_psql(postgres.url, "-c", CREATE_GENERATOR, "-c", generate_rows.format(f"1, {ROW_COUNT}", 0))
    run_psql(postgres.url, "-c", "INSERT INTO voyages SELECT i, 'MV', 'lane ' || i % 17 FROM generate_series(1, 500) i")
    for table in ("shipments", "voyages"):
        load_query_result(cluster, postgres, table, f"TABLE {table}")
    assert_same_output(cluster, postgres)

    run_psql(postgres.url, "-c", "DELETE FROM shipments WHERE shipment_id % 5 = 0")
    run_psql(postgres.url, "-c", generate_rows.format(f"5, {ROW_COUNT + 500}, 5", 1))
    refreshed_rows = "SELECT * FROM shipments WHERE refresh_id = 1 ORDER BY tracking_id"
    load_query_result(cluster, postgres, "shipments", refreshed_rows, "--on-conflict=replace")
    assert_same_output(cluster, postgres)

    for url in (cluster.primary_url, postgres.url):
        run_psql(url, "-c", UPDATES)
    assert_same_output(cluster, postgres)
    export = ["--csv", "-c", "SELECT * FROM shipments ORDER BY shipment_id"]
    assert run_psql(cluster.scan_url, *export).splitlines() == run_psql(postgres.url, *export).splitlines()
