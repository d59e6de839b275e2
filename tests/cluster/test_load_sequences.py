"""A load takes the values of a sequence as nextval() does."""

from concurrent.futures import ThreadPoolExecutor, wait

from support.loading import run_load, write_csv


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
