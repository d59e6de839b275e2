"""Scan workers and loaders that answer probes, but cannot use their disks or reach the page servers."""

import concurrent.futures

import psycopg
import pytest
from support.cluster import wait_until
from support.known_bugs import mark_known_bug

from faults.injector.namespaces import can_create_namespaces
from faults.test_client_partitions import run_in_child_process, run_machines, try_connect
from faults.test_log_recovery import compile_library

OPTIONS = ["--log-nodes=1", "--page-servers=1", "--standbys=0"]
# The loader of a small load is random, and a table's keys are assigned to scan workers by a hash.
TABLE_NAMES = [f"items_{index}" for index in range(8)]
SECOND_SCAN_WORKER = """
[[node]]
name = "scan-2"
role = "scan_worker"
host = "127.0.0.1"
port = 9000
data_directory = "data/scan-2"
"""


def connect_to_first_worker(cluster):
    host, _, port = cluster.get_node("scan-1")["address"].rpartition(":")
    options = {"host": host, "port": int(port) + 2, "options": "-c sidedb.distribution=always"}
    return psycopg.connect(cluster.get_status()["scan_url"], autocommit=True, **options)


def start_cluster_with_spill_fault(create_cluster, tmp_path, monkeypatch, worker_count, fault, statement):
    """After the statement has run on the primary, only the first of the scan workers can spill."""
    settings = ["scan_worker.thread_count=1", f"scan_worker.memory_bytes={96 << 20}"]
    cluster = create_cluster(*OPTIONS, "--loaders=1", f"--scan-workers={worker_count}", settings=settings)
    with cluster.connect_primary() as primary:
        primary.execute(statement)
    library = compile_library("failing_spill", tmp_path)
    for number in range(2, worker_count + 1):
        cluster.kill_node(f"scan-{number}")
        with monkeypatch.context() as patch:
            patch.setenv("LD_PRELOAD", str(library))
            patch.setenv("SPILL_FAULT", fault)
            cluster.start_node(f"scan-{number}")
    wait_until(lambda: all(node["state"] == "up" for node in cluster.list_nodes("scan_worker")), "all workers are up")
    return cluster


def format_spilling_query(source):
    """Its first stage has 1 KB of output for each row, of which a worker keeps a quarter of memory_bytes in memory."""
    noise = " || ".join(["gen_random_uuid()::text"] * 28)
    return f"""SELECT sum(n), sum(length(noise)) FROM (SELECT noise, count(*) OVER (PARTITION BY id + 1) AS n
               FROM (SELECT id, {noise} AS noise FROM {source}) s) w"""


@pytest.mark.parametrize("fault", ["error", "stall"])
def test_distributed_query_succeeds_with_one_working_disk(create_cluster, tmp_path, monkeypatch, fault):
    row_count = 140_000
    statement = f"CREATE TABLE items AS SELECT generate_series(1, {row_count}) AS id"
    cluster = start_cluster_with_spill_fault(create_cluster, tmp_path, monkeypatch, 4, fault, statement)
    query = format_spilling_query("items")
    with connect_to_first_worker(cluster) as scan:
        scan.execute("SET statement_timeout = '300s'")
        wait_until(
            lambda: "workers=4" in str(scan.execute("EXPLAIN ANALYZE SELECT sum(id) FROM items").fetchall()),
            "each worker reads a part of the table",
        )

        def run_query_and_count_abandoned_fragments():
            assert scan.execute(query).fetchone() == (row_count, row_count * 28 * 36)
            return cluster.get_node("scan-1")["metrics"]["abandoned_fragments"]

        wait_until(run_query_and_count_abandoned_fragments, "a worker with a failing disk has received a fragment")


def test_large_update_succeeds_with_one_working_disk(create_cluster, tmp_path, monkeypatch):
    row_count = 20_000
    update_count = 8  # the worker of each is random
    statement = f"""CREATE TABLE items (id int PRIMARY KEY, n int);
        INSERT INTO items SELECT generate_series(1, {row_count}), 0"""
    cluster = start_cluster_with_spill_fault(create_cluster, tmp_path, monkeypatch, 3, "error", statement)
    with cluster.connect_primary(options="-c sidedb.statement_row_budget=1000") as primary:
        for _ in range(update_count):
            assert primary.execute("UPDATE items SET n = n + 1").rowcount == row_count
        assert primary.execute("SELECT min(n), max(n) FROM items").fetchone() == (update_count, update_count)


@mark_known_bug("a stage waits if all its fragments are on workers whose disks hang", psycopg.errors.QueryCanceled)
def test_single_fragment_leaves_a_stalled_worker(create_cluster, tmp_path, monkeypatch):
    # Each table is one unit, which either worker may get.
    names = [f"sizes_{index}" for index in range(30)]
    statement = ";".join(f"CREATE TABLE {name} AS SELECT 35000 AS row_count" for name in names)
    cluster = start_cluster_with_spill_fault(create_cluster, tmp_path, monkeypatch, 2, "stall", statement)
    with connect_to_first_worker(cluster) as scan:
        scan.execute("SET statement_timeout = '10s'")
        for name in names:
            query = format_spilling_query(f"(SELECT generate_series(1, row_count) AS id FROM {name}) ids")
            assert scan.execute(query).fetchone() == (35000, 35000 * 28 * 36)


def separate_workers_from_page_servers(directory):
    with (
        run_machines(directory, SECOND_SCAN_WORKER, [*OPTIONS, "--loaders=2"]) as (cluster, network),
        wait_until(lambda: try_connect(cluster.get_status()["primary_url"]), "SQL works") as primary,
    ):
        for name in TABLE_NAMES:
            primary.execute(f"CREATE TABLE {name} (id int PRIMARY KEY)")
        (directory / "items.csv").write_text("id\n1\n")

        def load_and_scan_table(name):
            cluster.run_command("load", "--table", name, directory / "items.csv")
            with connect_to_first_worker(cluster) as scan:
                return scan.execute(f"SELECT sum(id) FROM {name}").fetchone()

        with (
            network.drop_packets(["loader-2", "scan-2"], ["page-1"]),
            concurrent.futures.ThreadPoolExecutor(len(TABLE_NAMES)) as executor,
        ):
            assert list(executor.map(load_and_scan_table, TABLE_NAMES)) == [(1,)] * len(TABLE_NAMES)


@pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")
def test_loads_and_queries_succeed_beside_workers_that_reach_no_page_server(tmp_path):
    run_in_child_process(separate_workers_from_page_servers, tmp_path)
