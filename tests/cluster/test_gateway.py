"""The gateway balances scan connections, and offers one address that follows the primary."""

import concurrent.futures
import contextlib
import select
import signal
import socket
import threading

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


def forward_connection(listener, address):
    with contextlib.suppress(OSError), listener.accept()[0] as client, socket.create_connection(address) as server:
        while True:
            source = select.select([client, server], [], [])[0][0]
            if not (data := source.recv(65536)):
                return
            (server if source is client else client).sendall(data)


def test_cancel_request_reaches_a_waiting_statement_of_another_gateway(cluster):
    """A load balancer passes the session to the worker, as another gateway would, and cancel requests to this one."""
    host, port = cluster.get_node("scan-1")["address"].split(":")
    gateway_port = int(psycopg.conninfo.conninfo_to_dict(cluster.scan_url)["port"])
    with socket.create_server((host, 0)) as listener, concurrent.futures.ThreadPoolExecutor() as executor:

        def forward_next_connection(server_port):
            threading.Thread(target=forward_connection, args=(listener, (host, server_port)), daemon=True).start()

        forward_next_connection(int(port) + 2)
        with cluster.connect_scan(port=listener.getsockname()[1]) as scan:
            scan.execute("SET statement_timeout = '60s'; SET sidedb.snapshot_lsn = 1000000000000")
            result = executor.submit(scan.execute, "SELECT 1")
            while concurrent.futures.wait([result], timeout=0.1).not_done:
                forward_next_connection(gateway_port)
                scan.cancel_safe()
            assert "user request" in str(result.exception())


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
