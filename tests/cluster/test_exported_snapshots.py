"""pg_export_snapshot() and SET TRANSACTION SNAPSHOT."""

import pytest
from psycopg import errors
from support.loading import run_load, write_csv

BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ"


def export_snapshot(connection):
    return connection.execute("SELECT pg_export_snapshot()").fetchone()[0]


def test_importer_keeps_the_snapshot_across_commits_loads_and_indexes(cluster, administrator):
    administrator.execute(
        "CREATE TABLE stock (id int PRIMARY KEY, amount int); INSERT INTO stock VALUES (1, 1), (2, 2)"
    )
    with cluster.connect_primary() as exporter, cluster.connect_primary() as importer:
        exporter.execute("BEGIN; INSERT INTO stock VALUES (9, 9)")
        identifier = export_snapshot(exporter)
        administrator.execute("UPDATE stock SET amount = 10 WHERE id = 1")
        exporter.execute("TABLE stock")  # its own snapshot advances
        path = write_csv(cluster.directory / "stock.csv", [(2, 20), (3, 30)], ["id", "amount"])
        run_load(cluster, "--table=stock", "--on-conflict=replace", path)
        importer.execute(f"{BEGIN}; SET TRANSACTION SNAPSHOT '{identifier}'")
        exporter.execute("COMMIT")
        administrator.execute("CREATE INDEX ON stock (amount)")
        assert importer.execute("SELECT * FROM stock ORDER BY id").fetchall() == [(1, 1), (2, 2)]
        assert importer.execute("SELECT id FROM stock WHERE amount = 1").fetchall() == [(1,)]
        importer.execute("SET sidedb.statement_row_budget = 1")
        assert importer.execute("SELECT sum(amount) FROM stock").fetchone() == (3,)
        with pytest.raises(errors.SerializationFailure):
            importer.execute("UPDATE stock SET amount = 0 WHERE id = 1")


def test_invalid_imports_are_refused(cluster, administrator):
    administrator.execute("CREATE DATABASE other")
    ended_identifier = export_snapshot(administrator)
    with cluster.connect_primary() as exporter:
        exporter.execute(BEGIN)
        identifier = export_snapshot(exporter)
        for prefix, imported, database, error in [
            (BEGIN, ended_identifier, "sidedb", errors.UndefinedObject),
            (BEGIN, "nonsense", "sidedb", errors.InvalidParameterValue),
            (BEGIN, identifier, "other", errors.FeatureNotSupported),
            ("BEGIN", identifier, "sidedb", errors.FeatureNotSupported),
            (f"{BEGIN}; SELECT 1", identifier, "sidedb", errors.ActiveSqlTransaction),
            (f"{BEGIN}; SAVEPOINT s", identifier, "sidedb", errors.ActiveSqlTransaction),
        ]:
            with cluster.connect_primary(dbname=database) as importer, pytest.raises(error):
                importer.execute(f"{prefix}; SET TRANSACTION SNAPSHOT '{imported}'")
    with cluster.connect_scan() as scan, pytest.raises(errors.FeatureNotSupported):
        export_snapshot(scan)
