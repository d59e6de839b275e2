"""The steps that the directed fault tests share."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

from support.cluster import pause_process, wait_until
from support.loading import (
    create_items_table,
    generate_items,
    get_load_state,
    lock_row,
    run_load,
    start_load,
    write_csv,
)

from faults.injector.nodes import is_recovered

OLD_ROWS = sorted(generate_items(range(5000), 1, note_bytes=100))
NEW_ROWS = sorted(generate_items(range(5000), 2, note_bytes=100))
SETTINGS = ["minimum_shard_bytes=65536", "load_lease_ms=4000", "minimum_history_ms=500", "flush_interval_ms=500"]


def list_load_arguments(cluster, label, rows):
    return [
        "--table=items",
        f"--label={label}",
        "--on-conflict=replace",
        write_csv(cluster.import_directory / label, rows),
    ]


def start_loaded_cluster(create_cluster, *options, settings=()):
    """Its table `items` has OLD_ROWS, from the load "old"."""
    cluster = create_cluster("--loaders=2", "--scan-workers=1", *options, settings=[*SETTINGS, *settings])
    with cluster.connect_primary() as connection:
        create_items_table(connection, "items")
    run_load(cluster, *list_load_arguments(cluster, "old", OLD_ROWS))
    return cluster


@contextlib.contextmanager
def start_sealed_load(cluster):
    """Yields the driver of the load "new" of NEW_ROWS, and the connection whose row lock blocks its publish."""
    with (
        lock_row(cluster, "items", 0) as blocker,
        start_load(cluster, *list_load_arguments(cluster, "new", NEW_ROWS)) as load,
    ):
        wait_until(lambda: get_load_state(cluster, "new") == "sealed", "the load is sealed")
        yield load, blocker
        blocker.close()


def assert_rows(cluster, expected_rows):
    """On both endpoints, and through the index."""
    for connect in (cluster.connect_primary, cluster.connect_scan):
        with connect() as connection:
            assert connection.execute("SELECT * FROM items ORDER BY id").fetchall() == expected_rows
            indexed_rows = connection.execute("SELECT * FROM items WHERE category = 7").fetchall()
            assert sorted(indexed_rows) == [row for row in expected_rows if row[3] == 7]


@contextlib.contextmanager
def pause_node(cluster, name):
    process_id = cluster.get_node(name)["pid"]
    try:
        pause_process(process_id)
        yield
    finally:
        os.kill(process_id, signal.SIGCONT)


def get_data_directory(cluster, name):
    return Path(cluster.get_node(name)["data_directory"])


def destroy_node(cluster, name):
    cluster.kill_node(name)
    shutil.rmtree(get_data_directory(cluster, name))


def list_load_files(cluster):
    return set(cluster.directory.glob("data/page-*/segments/load-*"))


def wait_for_recovery(cluster):
    wait_until(lambda: is_recovered(cluster.get_status()), "all nodes are up and all shards are replicated")
