"""A READ COMMITTED statement skips a row that a load deletes after its snapshot, even if the key gets a new row."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from support.backups import SMALL_CLUSTER
from support.cluster import run_cluster, wait_until
from support.loading import run_load, write_csv

# A position without a read lease is collected after the sum of the first two.
SETTINGS = ["minimum_history_ms=500", "read_lease_ms=5000", "load_revert_seconds=86400"]
COLLECTION_SECONDS = 7
SCHEMA = """
DROP TABLE IF EXISTS items;
CREATE TABLE items (id int PRIMARY KEY, amount int);
INSERT INTO items VALUES (1, 0), (2, 0)"""
LOADED_IDS = range(3, 200)
# The statements that have read the rows 1 to 3, and lock them in this order.
STATEMENTS = {
    "update": "UPDATE items SET amount = amount WHERE id <= 3 RETURNING *",
    "delete": "DELETE FROM items WHERE id <= 3 RETURNING *",
    "select": "SELECT * FROM items WHERE id <= 3 ORDER BY id FOR UPDATE",
}


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with run_cluster(tmp_path_factory.mktemp("cluster"), *SMALL_CLUSTER, settings=SETTINGS) as started_cluster:
        yield started_cluster


def load_items(cluster, ids, *options):
    path = cluster.directory / "items.csv"
    write_csv(path, [(item_id, 0) for item_id in ids], header=["id", "amount"])
    return run_load(cluster, "--table=items", *options, path)


@contextlib.contextmanager
def block_at_first_row(cluster, pool, statement):
    """Yields the future rows of statement, which waits for the lock on row 1 until the block ends."""
    with cluster.connect_primary() as waiter, cluster.connect_primary() as holder:
        holder.execute("BEGIN; SELECT FROM items WHERE id = 1 FOR UPDATE")
        process_id = waiter.info.backend_pid
        rows = pool.submit(lambda: sorted(waiter.execute(statement)))
        wait_until(lambda: holder.execute("SELECT pg_blocking_pids(%s)", [process_id]).fetchone()[0], "it waits")
        yield rows
        holder.execute("COMMIT")
        rows.result()


@pytest.mark.parametrize(
    ("statement", "deletion", "delay_seconds"),
    [
        *((statement, "large write", 0) for statement in STATEMENTS),
        ("delete", "replace-table", 0),
        ("delete", "revert", 0),
        ("delete", "large write", COLLECTION_SECONDS),
    ],
)
def test_a_new_row_is_skipped_and_an_updated_row_is_followed(
    cluster, administrator, statement, deletion, delay_seconds
):
    administrator.execute(SCHEMA)
    label = load_items(cluster, LOADED_IDS)["label"]
    with ThreadPoolExecutor() as pool, block_at_first_row(cluster, pool, STATEMENTS[statement]) as rows:
        if deletion == "large write":
            administrator.execute("SET sidedb.statement_row_budget = 50; DELETE FROM items WHERE id >= 3")
        elif deletion == "revert":
            cluster.run_command("loads revert", label)
        else:
            load_items(cluster, [1, 2], "--mode=replace-table")
        administrator.execute("UPDATE items SET amount = 5 WHERE id = 2; INSERT INTO items VALUES (3, 7)")
        time.sleep(delay_seconds)
    assert rows.result() == [(1, 0), (2, 5)]
    assert administrator.execute("SELECT * FROM items WHERE id >= 3").fetchall() == [(3, 7)]


@pytest.mark.parametrize("statement", STATEMENTS)
def test_a_new_row_is_skipped_after_its_key_has_changed(cluster, administrator, statement):
    administrator.execute(SCHEMA)
    load_items(cluster, LOADED_IDS)
    with ThreadPoolExecutor() as pool, block_at_first_row(cluster, pool, STATEMENTS[statement]) as rows:
        load_items(cluster, [1, 2], "--mode=replace-table")
        administrator.execute("INSERT INTO items VALUES (3, 7)")
        administrator.execute("UPDATE items SET id = 0 WHERE id = 3")
        administrator.execute("UPDATE items SET id = -2 WHERE id = 2")
    assert rows.result() == [(-2, 0), (1, 0)]
    assert administrator.execute("SELECT * FROM items WHERE id = 0").fetchall() == [(0, 7)]


def test_a_row_is_skipped_if_a_load_deletes_it_between_two_key_changes(cluster, administrator):
    administrator.execute(SCHEMA)
    load_items(cluster, LOADED_IDS)
    with ThreadPoolExecutor() as pool, block_at_first_row(cluster, pool, STATEMENTS["delete"]) as rows:
        administrator.execute("UPDATE items SET id = -3 WHERE id = 3")
        load_items(cluster, [1, 2], "--mode=replace-table")
        administrator.execute("INSERT INTO items VALUES (-3, 7)")
        administrator.execute("UPDATE items SET id = 0 WHERE id = -3")
    assert rows.result() == [(1, 0), (2, 0)]
