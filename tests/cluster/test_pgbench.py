"""The workload's pgbench scripts and analyst queries give the same results as on PostgreSQL."""

import pytest
from support.bookings import TABLE_ROWS, load_tables, run_pgbench
from support.cluster import WORKLOAD_DIRECTORY, run_psql

# All columns but those with the current time or a random UUID.
TABLE_QUERIES = [
    "SELECT * FROM shipments WHERE shipment_id < 1000000000000 ORDER BY 1",
    """SELECT shipment_id, customer_id, voyage_id, status, origin_port, destination_port, carrier_code, container_type,
       container_count, gross_weight_kg, price, currency, incoterm, hazardous, estimated_arrival, booking_reference,
       shipper_name, shipper_address, consignee_name, consignee_address, commodity, notes, revision, refresh_id
       FROM shipments WHERE shipment_id >= 1000000000000 ORDER BY 1""",
    "SELECT event_id, shipment_id, voyage_id, container_count FROM booking_events ORDER BY 1",
    "SELECT * FROM voyages ORDER BY 1",
]
LISTING = "SELECT shipment_id, status, price FROM shipments WHERE customer_id = {} ORDER BY booked_at DESC LIMIT 10"


@pytest.fixture(scope="module", autouse=True)
def load_both_servers(cluster, postgres):
    load_tables(cluster)
    run_psql(postgres.url, "-f", WORKLOAD_DIRECTORY / "schema.sql")
    for path in cluster.import_directory.iterdir():
        run_psql(postgres.url, "-c", f"\\copy {path.stem} FROM '{path}' CSV HEADER")


@pytest.mark.parametrize(("protocol", "seed"), [("prepared", 1), ("extended", 2)])
def test_one_client_gives_the_results_of_postgres(cluster, postgres, protocol, seed):
    for url in (cluster.primary_url, postgres.url):
        run_pgbench(url, f"--protocol={protocol}", f"--random-seed={seed}", "--transactions=1500")

    for query in TABLE_QUERIES:
        expected_rows = run_psql(postgres.url, "-At", "-c", query).splitlines()
        assert len(expected_rows) > 100
        assert run_psql(cluster.scan_url, "-At", "-c", query).splitlines() == expected_rows
    listings = [f"--command={LISTING.format(customer_id)}" for customer_id in range(1, 100)]
    assert run_psql(cluster.primary_url, *listings) == run_psql(postgres.url, *listings)
    analyst_queries = WORKLOAD_DIRECTORY / "analyst_queries.sql"
    assert run_psql(cluster.scan_url, "-f", analyst_queries) == run_psql(postgres.url, "-f", analyst_queries)


def test_concurrent_clients_lose_no_update(create_cluster):
    cluster = create_cluster()
    load_tables(cluster)
    run_pgbench(cluster.primary_url, "--protocol=prepared", "--client=16", "--jobs=2", "--transactions=500")
    with cluster.connect_scan() as connection:
        query = """SELECT (SELECT count(*) FROM booking_events), (SELECT sum(container_count) FROM booking_events),
                          (SELECT sum(booked_containers) FROM voyages), count(*), sum(revision) FROM shipments"""
        event_count, event_containers, booked_containers, shipment_count, revisions = connection.execute(
            query
        ).fetchone()
    assert event_containers == booked_containers
    assert event_count == shipment_count - TABLE_ROWS + revisions > 16 * 400
