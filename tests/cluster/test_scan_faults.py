"""Scans while other nodes fail, and the history that scans hold."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from psycopg import errors
from support.cluster import wait_until

ROW_COUNT = 400_000


def load_items(cluster):
    """Loads about 40 MB, many times the batches that a scan fetches ahead."""
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE items (id bigint PRIMARY KEY, payload text)")
    path = cluster.directory / "items.csv"
    path.write_text("id,payload\n" + "".join(f"{key},{pow(key + 7, 41, 10**99)}\n" for key in range(ROW_COUNT)))
    cluster.run_command("load", "--table", "items", path)
    path.unlink()


def count_scanned_rows(cluster):
    return sum(node["metrics"]["scanned_rows"] for node in cluster.list_nodes("scan_worker"))


def restore_page_server(cluster, name, signal_number):
    if signal_number == signal.SIGSTOP:
        cluster.signal_node(name, signal.SIGCONT)
    else:
        wait_until(lambda: cluster.get_node(name)["pid"] is None, "the page server has exited")
        cluster.start_node(name)
    wait_until(lambda: cluster.get_node(name)["state"] == "up", "the page server is up")


def test_new_scan_completes_while_the_primary_is_stopped(create_cluster):
    cluster = create_cluster("--standbys=0")
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1), (2), (3)")
    cluster.signal_node(cluster.list_nodes("primary")[0]["name"], signal.SIGSTOP)
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT sum(id) FROM items").fetchone() == (6,)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_scan_resumes_after_a_page_server_fails(create_cluster, signal_number):
    cluster = create_cluster("--page-servers=2")
    load_items(cluster)
    with cluster.connect_scan() as scan:
        # Each server fails in turn, so one of the scans loses the replica that it is reading.
        for server in cluster.list_nodes("page_server"):
            initial_row_count = count_scanned_rows(cluster)
            rows = scan.cursor().stream("SELECT id, payload FROM items", size=1000)
            keys = [next(rows)[0]]
            cluster.signal_node(server["name"], signal_number)
            assert count_scanned_rows(cluster) - initial_row_count < ROW_COUNT
            keys += [key for key, _ in rows]
            assert sorted(keys) == list(range(ROW_COUNT))
            restore_page_server(cluster, server["name"], signal_number)


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_fragment_resumes_after_a_page_server_fails(create_cluster, signal_number):
    cluster = create_cluster("--page-servers=2", settings=["force_distribution=1"])
    load_items(cluster)
    # A fragment does not wait for the client, so an expensive filter keeps its scan running.
    query = "SELECT id FROM items WHERE length(md5(repeat(payload, 20))) > 0"

    def interrupt_scan(name):
        """Checks the result. Returns whether the signal was sent during the first half of the scan."""
        process_id = cluster.get_node(name)["pid"]
        initial_row_count = count_scanned_rows(cluster)
        result = executor.submit(scan.execute, query)
        row_count = wait_until(lambda: count_scanned_rows(cluster) - initial_row_count, "the scan has started")
        os.kill(process_id, signal_number)
        assert sorted(key for (key,) in result.result()) == list(range(ROW_COUNT))
        restore_page_server(cluster, name, signal_number)
        return row_count < ROW_COUNT / 2

    with cluster.connect_scan() as scan, ThreadPoolExecutor(1) as executor:
        assert any("divided by key range" in line for (line,) in scan.execute(f"EXPLAIN {query}"))
        for server in cluster.list_nodes("page_server"):
            wait_until(lambda name=server["name"]: interrupt_scan(name), "the page server fails during a scan")


def test_lease_keeps_history_until_the_transaction_ends(create_cluster):
    lease_seconds = 3
    cluster = create_cluster(
        settings=[f"read_lease_ms={lease_seconds * 1000}", f"minimum_history_ms={lease_seconds * 1000}"]
    )
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE TABLE counters (id int PRIMARY KEY, value int); INSERT INTO counters VALUES (1, 0)")
        scan.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        (lsn,) = scan.execute("SELECT sidedb_snapshot_lsn()").fetchone()
        deadline = time.monotonic() + 4 * lease_seconds
        while time.monotonic() < deadline:
            primary.execute("UPDATE counters SET value = value + 1 WHERE id = 1")
            time.sleep(0.01)
        assert scan.execute("SELECT value FROM counters").fetchone() == (0,)
        scan.execute(f"COMMIT; SET sidedb.snapshot_lsn = {lsn}")

        def is_history_gone():
            # Each attempt pins the position again, so the attempts are far apart.
            time.sleep(lease_seconds)
            primary.execute("UPDATE counters SET value = value + 1 WHERE id = 1")
            try:
                assert scan.execute("SELECT value FROM counters").fetchone() == (0,)
            except errors.DatabaseError as error:
                assert error.sqlstate == "72000"
                return True
            return False

        wait_until(is_history_gone, "the position is too old")


def test_query_spills_within_the_memory_limit(create_cluster):
    cluster = create_cluster(settings=["scan_worker.memory_bytes=100000000"])
    with cluster.connect_scan() as scan:
        query = "SELECT count(*) FROM (SELECT DISTINCT i, i + 1 FROM generate_series(1, 10000000) i) pairs"
        assert scan.execute(query).fetchone() == (10_000_000,)


def test_spill_takes_turns_on_the_disk_beside_transactions(create_cluster):
    cluster = create_cluster("--scan-workers=1", settings=["scan_worker.memory_bytes=100000000"])
    query = "SELECT count(*) FROM (SELECT i FROM generate_series(1, 100000000000) i ORDER BY -i OFFSET 1) sorted"
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan, ThreadPoolExecutor(1) as executor:
        primary.execute("CREATE TABLE events (id serial PRIMARY KEY)")

        def is_waiting_for_the_disk():
            primary.execute("INSERT INTO events DEFAULT VALUES")
            classes = cluster.get_status()["bulk_classes"]
            return any(row["class"] == "scan" and row["disk_threads"] > 0 for row in classes)

        scan_result = executor.submit(scan.execute, query)
        try:
            wait_until(is_waiting_for_the_disk, "the spill waits for its turns", timeout=30)
        finally:
            scan.cancel_safe()
        with pytest.raises(errors.QueryCanceled):
            scan_result.result()
