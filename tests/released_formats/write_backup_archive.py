"""Archives a cluster with server-side objects and a running backup, both as a released executable has written them.

Usage: PYTHONPATH=tests python tests/released_formats/write_backup_archive.py EXECUTABLE OUTPUT.tar.xz

The backup's URL is stored in the log. It is relative to the nodes' working directory, so that a test can move it.
"""

import contextlib
import json
import sys
import tarfile
import tempfile
from pathlib import Path

from support.backups import SMALL_CLUSTER, execute_sql, load_csv, read_current_lsn, wait_until_restorable
from support.cluster import Cluster
from support.sql_results import read_text_rows

BACKUP_URL = "file:///proc/self/cwd/archive"
DATABASES = ["sidedb", "billing"]
SCHEMA = """
CREATE TYPE stage AS ENUM ('quoted', 'paid');
ALTER TYPE stage ADD VALUE 'booked' BEFORE 'paid';
CREATE FUNCTION get_rate() RETURNS int LANGUAGE sql IMMUTABLE AS 'SELECT 7';
CREATE TABLE orders (id serial PRIMARY KEY, stage stage DEFAULT 'quoted',
    price int DEFAULT get_rate() CHECK (price >= 0),
    doubled_price int GENERATED ALWAYS AS (price * 2) STORED);
CREATE INDEX paid_orders ON orders ((price + 1)) WHERE stage = 'paid';
CREATE TABLE notes (id int PRIMARY KEY REFERENCES orders, revision int);
CREATE FUNCTION revise() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.revision := 1; RETURN NEW; END';
CREATE TRIGGER revise BEFORE INSERT ON notes FOR EACH ROW EXECUTE FUNCTION revise();
CREATE FUNCTION count_orders() RETURNS bigint LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT count(*) FROM orders';
GRANT SELECT ON orders TO accountant;
ALTER FUNCTION count_orders OWNER TO accountant;
CREATE FUNCTION get_definer() RETURNS name LANGUAGE sql STABLE SECURITY DEFINER AS 'SELECT current_user';
ALTER FUNCTION get_definer OWNER TO accountant;
INSERT INTO orders (stage, price) SELECT (enum_range(NULL::stage))[1 + n % 3], n FROM generate_series(1, 300) n;
INSERT INTO notes VALUES (1), (2);
CREATE MATERIALIZED VIEW totals AS SELECT stage, sum(price) FROM orders GROUP BY 1;
CREATE VIEW rated_orders AS SELECT id, price * get_rate() AS total FROM orders
"""
QUERIES = [
    "SELECT * FROM orders ORDER BY stage, id",
    "SELECT id FROM orders WHERE stage = 'paid' AND price + 1 BETWEEN 5 AND 50 ORDER BY id",
    "SELECT * FROM notes ORDER BY id",
    "SELECT * FROM totals ORDER BY stage",
    "SELECT sum(total) FROM rated_orders",
    "SELECT count_orders(), get_definer()",
]


def read_state(cluster):
    """Returns the rows of each query, by database."""
    state = {}
    for database in DATABASES:
        with cluster.connect_primary(dbname=database) as connection:
            state[database] = {query: read_text_rows(connection, query) for query in QUERIES}
    return state


def write_history(cluster):
    """Returns restorable positions with their states."""
    execute_sql(cluster, "CREATE ROLE accountant; CREATE USER clerk PASSWORD 'clerk-password'")
    execute_sql(cluster, SCHEMA)
    cluster.run_command("backup start", "--to", BACKUP_URL, "--retention=3650d")
    execute_sql(cluster, "CREATE DATABASE billing")
    with cluster.connect_primary(dbname="billing") as connection:
        connection.execute(SCHEMA)
    positions = []
    for generation in (1, 2):
        rows = [(key, "booked", generation) for key in range(generation, 400, 3)]
        load_csv(cluster, "orders", "id,stage,price", rows, f"--label=night-{generation}", "--on-conflict=replace")
        execute_sql(cluster, f"UPDATE orders SET stage = 'paid' WHERE id % 10 = {generation}")
        execute_sql(cluster, f"DELETE FROM orders WHERE id = {generation + 100}")
        positions.append({"lsn": read_current_lsn(cluster), "state": read_state(cluster)})
    cluster.run_command("holds create", "audit", "--expires=3650d")
    wait_until_restorable(cluster)
    return positions


def write_backup_archive(executable, output_path):
    output_path = Path(output_path).resolve()
    with tempfile.TemporaryDirectory() as directory, contextlib.chdir(directory):
        cluster = Cluster(Path(directory), executable)
        try:
            cluster.start(*SMALL_CLUSTER, settings=["log_file_bytes=262144", "load_revert_seconds=86400"])
            positions = write_history(cluster)
        finally:
            cluster.stop()
        Path("expected.json").write_text(json.dumps({"positions": positions}))
        with tarfile.open(output_path, "x:xz") as archive:
            for name in ("cluster.toml", "expected.json", "data", "archive"):
                archive.add(name)


if __name__ == "__main__":
    write_backup_archive(*sys.argv[1:])
