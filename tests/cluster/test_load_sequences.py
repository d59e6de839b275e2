"""A load takes the values of a sequence as nextval() does."""

from concurrent.futures import ThreadPoolExecutor, wait

import psycopg
import pytest
from support.loading import run_failing_load, run_load, write_csv


def test_load_waits_for_sequence_change_and_uses_its_increment(cluster):
    path = write_csv(cluster.directory / "invoices.csv", [("a",), ("b",), ("c",)], ["note"])
    with ThreadPoolExecutor() as executor, cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE invoices (id serial, note text)")
        primary.execute("BEGIN; ALTER SEQUENCE invoices_id_seq RESTART WITH 2 INCREMENT 10")
        load = executor.submit(run_load, cluster, "--table", "invoices", path)
        assert not wait([load], 3).done
        primary.execute("COMMIT")
        load.result()
        primary.execute("INSERT INTO invoices (note) VALUES ('d')")
        assert primary.execute("SELECT id FROM invoices ORDER BY note").fetchall() == [(2,), (12,), (22,), (32,)]


@pytest.mark.parametrize("column_type", ["numeric", "numeric(10)", "text", "varchar(5)"])
def test_a_sequence_fills_a_column_that_is_no_integer(cluster, column_type):
    path = write_csv(cluster.directory / "orders.csv", [("a",), ("b",)], ["note"])
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("DROP TABLE IF EXISTS orders; DROP SEQUENCE IF EXISTS numbers; DROP ROLE IF EXISTS clerk")
        primary.execute(
            f"CREATE SEQUENCE numbers; CREATE TABLE orders (id {column_type} DEFAULT nextval('numbers'), note text)"
        )
        run_load(cluster, "--table", "orders", path)
        assert primary.execute("SELECT id::text FROM orders ORDER BY note").fetchall() == [("1",), ("2",)]
        primary.execute("CREATE ROLE clerk; GRANT INSERT ON orders TO clerk")
        scan.execute("SET ROLE clerk")
        with (
            pytest.raises(psycopg.errors.InsufficientPrivilege, match="sequence"),
            scan.cursor().copy("COPY orders (note) FROM STDIN") as copy,
        ):
            copy.write("c\n")


def test_a_sequence_value_with_a_cast_that_rounds_it_is_refused(cluster):
    path = write_csv(cluster.directory / "totals.csv", [("a",)], ["note"])
    with cluster.connect_primary() as primary:
        primary.execute(
            "CREATE SEQUENCE s; CREATE TABLE totals (id numeric DEFAULT nextval('s')::numeric(9, -1), note text)"
        )
    assert "not supported" in run_failing_load(cluster, "--table", "totals", path)
