"""The gateway balances scan connections, and offers one address that follows the primary."""

import concurrent.futures
import contextlib
import signal

import psycopg
import pytest
from psycopg import errors
from support.cluster import wait_until


def connect_stable_primary(cluster):
    return psycopg.connect(cluster.get_status()["stable_primary_url"], autocommit=True)


def list_connection_counts(cluster):
    return [node["metrics"]["connections"] for node in cluster.list_nodes("scan_worker")]


def test_connections_are_spread_over_workers(cluster):
    wait_until(lambda: list_connection_counts(cluster) == [0, 0], "no connection is open")
    with contextlib.ExitStack() as stack:
        for _ in range(10):
            stack.enter_context(cluster.connect_scan())
        assert min(list_connection_counts(cluster)) >= 4


def test_cancel_request_reaches_the_primary(cluster):
    with connect_stable_primary(cluster) as primary, concurrent.futures.ThreadPoolExecutor() as executor:
        result = executor.submit(primary.execute, "SELECT pg_sleep(600)")
        wait_until(lambda: primary.cancel() or result.done(), "the statement is canceled")
        assert isinstance(result.exception(), errors.QueryCanceled)


def test_failed_workers_are_skipped(create_cluster):
    cluster = create_cluster("--scan-workers=3")
    stopped, killed, last = (node["name"] for node in cluster.list_nodes("scan_worker"))
    cluster.signal_node(stopped, signal.SIGSTOP)
    cluster.kill_node(killed)
    with contextlib.ExitStack() as stack:
        for _ in range(4):
            assert stack.enter_context(cluster.connect_scan()).execute("SELECT 1").fetchone() == (1,)

    cluster.kill_node(last)
    with pytest.raises(psycopg.OperationalError, match="no scan worker is available"):
        cluster.connect_scan()
    cluster.signal_node(stopped, signal.SIGCONT)
    with cluster.connect_scan() as scan:
        assert scan.execute("SELECT 1").fetchone() == (1,)


def test_stable_address_follows_the_primary(create_cluster):
    cluster = create_cluster("--standbys=1")
    with connect_stable_primary(cluster) as connection:
        connection.execute("CREATE TABLE items (id int PRIMARY KEY); INSERT INTO items VALUES (1)")
        cluster.signal_node(cluster.list_nodes("primary")[0]["name"], signal.SIGSTOP)
        # The signal takes effect asynchronously, so a short statement might still be answered.
        with pytest.raises(psycopg.OperationalError):
            connection.execute("SELECT pg_sleep(120)")
    with connect_stable_primary(cluster) as connection:
        connection.execute("INSERT INTO items VALUES (2)")
        assert connection.execute("SELECT count(*) FROM items").fetchone() == (2,)
