"""The statement sequences with which tools such as dbt refresh a table that is far beyond the row budget."""

import pytest
from support.cluster import run_cluster

SETUP = """
DROP TABLE IF EXISTS bookings, model;
CREATE TABLE bookings (id bigint PRIMARY KEY, price numeric(9, 2), version int);
INSERT INTO bookings SELECT n, n / 4.0, 1 FROM generate_series(1, 3000) n;
"""
CHANGES = "UPDATE bookings SET price = -price, version = 2 WHERE id <= 20; INSERT INTO bookings VALUES (9000, 1, 2)"
STRATEGIES = {
    "append": ["INSERT INTO model (id, price, version) (SELECT id, price, version FROM changes)"],
    "delete_and_insert": [
        "DELETE FROM model AS destination WHERE (id) IN (SELECT DISTINCT id FROM changes AS source)",
        "INSERT INTO model (id, price, version) (SELECT id, price, version FROM changes)",
    ],
    "merge": [
        """MERGE INTO model AS destination USING changes AS source ON source.id = destination.id
           WHEN MATCHED THEN UPDATE SET price = source.price, version = source.version
           WHEN NOT MATCHED THEN INSERT (id, price, version) VALUES (id, price, version)"""
    ],
    "snapshot": [
        "UPDATE model SET version = 0 FROM changes AS source WHERE source.id::text = model.id::text",
        "INSERT INTO model SELECT * FROM changes",
    ],
    "rebuild": [
        "CREATE TABLE model_next AS (SELECT * FROM bookings)",
        "ALTER TABLE model RENAME TO model_previous",
        "ALTER TABLE model_next RENAME TO model",
        "DROP TABLE model_previous CASCADE",
    ],
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), settings=["statement_row_budget=500"]) as started_cluster:
        yield started_cluster


@pytest.mark.parametrize("strategy", STRATEGIES)
def test_a_refresh_has_the_result_of_postgresql(cluster, postgres, strategy):
    def refresh_model(connect, connect_reader):
        with connect() as connection:
            connection.execute(SETUP)
            connection.execute("CREATE TABLE model AS (SELECT * FROM bookings)")
            connection.execute(CHANGES)
            connection.execute(
                "CREATE TEMPORARY TABLE changes AS "
                "(SELECT * FROM bookings WHERE version > (SELECT max(version) FROM model))"
            )
            with connection.transaction():
                row_counts = [connection.execute(statement).rowcount for statement in STRATEGIES[strategy]]
        with connect_reader() as reader:
            return row_counts, reader.execute("SELECT * FROM model ORDER BY id, version").fetchall()

    expected = refresh_model(postgres.connect, postgres.connect)
    assert refresh_model(cluster.connect_primary, cluster.connect_scan) == expected
