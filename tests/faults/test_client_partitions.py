"""Clients and servers on different machines, between which packets are dropped without an error."""

import concurrent.futures
import contextlib
import multiprocessing
import signal
import subprocess
import time

import psycopg
import pytest
from support.cluster import Cluster, wait_until

from faults.injector.namespaces import Network, can_create_namespaces, enter_private_namespaces
from faults.injector.nodes import NodeProcesses
from faults.test_log_recovery import compile_library

pytestmark = pytest.mark.skipif(not can_create_namespaces(), reason="namespaces need root and iproute2")

SECOND_GATEWAY = """
[[node]]
name = "gateway-2"
role = "gateway"
host = "127.0.0.1"
port = 9000
data_directory = "data/gateway-2"
"""
# Without the URLs' timeouts, a client waits for at least 127 s, the kernel's limit for connecting.
CLIENT_TIMEOUT = 60


@contextlib.contextmanager
def run_machines(directory, added_nodes=SECOND_GATEWAY, options=("--page-servers=2", "--loaders=0")):
    """Yields a cluster with a machine for each node, and its network, in which this process is "test"."""
    enter_private_namespaces()
    cluster = Cluster(directory)
    cluster.start(*options, "--scan-workers=1")
    cluster.stop()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text() + added_nodes)
    node_descriptions = cluster.get_status()["nodes"]
    names = [node["name"] for node in node_descriptions]
    network = Network(cluster.cluster_file, [*names, "client"])
    network.addresses["test"] = "10.0.0.1"
    nodes = NodeProcesses(cluster, node_descriptions, network)
    try:
        for name in names:
            nodes.start_node(name)
        nodes.wait_for_recovery()
        yield cluster, network
    finally:
        nodes.kill_nodes(list(nodes.processes))


def disconnect_machine(network, name):
    return network.drop_packets([name], [other for other in network.addresses if other != name])


def run_in_child_process(function, directory):
    with concurrent.futures.ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        executor.submit(function, directory).result()


def try_connect(url):
    with contextlib.suppress(psycopg.OperationalError):
        return psycopg.connect(url, autocommit=True)


def check_partitioned_servers(directory):
    with run_machines(directory) as (cluster, network):
        status = cluster.get_status()
        with pytest.raises(psycopg.OperationalError, match="must use TLS"):
            psycopg.connect(status["scan_url"], sslmode="disable")
        sending, waiting = (wait_until(lambda: try_connect(status["primary_url"]), "SQL works") for _ in range(2))
        assert sending.pgconn.ssl_in_use
        sending.execute("CREATE TABLE items (id int)")
        waiting.pgconn.send_query(b"SELECT pg_sleep(600)")
        (primary,) = cluster.list_nodes("primary")
        with disconnect_machine(network, primary["name"]), disconnect_machine(network, "gateway-1"):
            start_time = time.monotonic()
            with pytest.raises(psycopg.OperationalError):
                sending.execute("SELECT 1")
            assert waiting.pgconn.get_result().status == psycopg.pq.ExecStatus.FATAL_ERROR
            with concurrent.futures.ThreadPoolExecutor() as executor:
                connections = executor.map(
                    lambda name: wait_until(lambda: try_connect(status[name]), f"{name} works"),
                    ["primary_url", "stable_primary_url", "scan_url"],
                )
                for connection in connections:
                    assert connection.execute("SELECT count(*) FROM items").fetchone() == (0,)
            assert time.monotonic() - start_time < CLIENT_TIMEOUT


def test_printed_urls_get_past_a_partitioned_primary_and_gateway(tmp_path):
    run_in_child_process(check_partitioned_servers, tmp_path)


def check_vanished_clients(directory):
    with run_machines(directory) as (cluster, network), contextlib.ExitStack() as stack:
        status = cluster.get_status()
        observer = wait_until(lambda: try_connect(status["primary_url"]), "SQL works")
        observer.execute("CREATE TABLE items AS SELECT generate_series(0, 4) AS id; SELECT pg_advisory_lock(1)")

        def list_unlocked_rows():
            return sorted(row[0] for row in observer.execute("SELECT id FROM items FOR SHARE SKIP LOCKED"))

        # A live client that does not read its reply keeps its lock.
        reader = psycopg.connect(status["primary_url"])
        reader.execute("DELETE FROM items WHERE id = 4")
        reader.pgconn.send_query(b"SELECT repeat('x', 1000000) FROM generate_series(1, 100)")
        # Each URL has an idle client, and one that is sent a reply after it has vanished.
        clients = [
            (name, wait)
            for name in ("primary_url", "stable_primary_url")
            for wait in ("1", "pg_advisory_lock_shared(1)")
        ]
        for row, (name, wait) in enumerate(clients):
            command = [*network.get_command_prefix("client"), "psql", "--no-psqlrc", "--dbname", status[name]]
            process = stack.enter_context(subprocess.Popen(command, stdin=subprocess.PIPE, text=True))
            stack.callback(process.kill)
            print(rf"BEGIN \; DELETE FROM items WHERE id = {row} \; SELECT {wait};", file=process.stdin, flush=True)
        wait_until(lambda: not list_unlocked_rows(), "all rows are locked")
        with disconnect_machine(network, "client"):
            observer.execute("SELECT pg_advisory_unlock(1)")
            wait_until(lambda: list_unlocked_rows() == [0, 1, 2, 3], "the locks are released", timeout=30)
        assert reader.pgconn.get_result().ntuples == 100


def test_vanished_clients_lose_their_locks(tmp_path):
    run_in_child_process(check_vanished_clients, tmp_path)


def check_vanished_client_that_was_not_reading(directory):
    with run_machines(directory) as (cluster, network), contextlib.ExitStack() as stack:
        url = cluster.get_status()["primary_url"]
        observer = wait_until(lambda: try_connect(url), "SQL works")
        observer.execute("CREATE TABLE items AS SELECT 1 AS id; SELECT pg_advisory_lock(1)")

        def is_row_unlocked():
            return bool(observer.execute("SELECT id FROM items FOR SHARE SKIP LOCKED").fetchall())

        query = """BEGIN; DELETE FROM items; SELECT pg_advisory_lock(1);
            SELECT repeat('x', 1000000) FROM generate_series(1, 100)"""
        command = [*network.get_command_prefix("client"), "psql", "--no-psqlrc", "--dbname", url, "--command", query]
        process = stack.enter_context(subprocess.Popen(command))
        stack.callback(process.kill)
        wait_until(lambda: not is_row_unlocked(), "the row is locked")
        process.send_signal(signal.SIGSTOP)
        observer.execute("SELECT pg_advisory_unlock(1)")
        time.sleep(20)  # the interval between the probes of the client's full window doubles meanwhile
        with disconnect_machine(network, "client"):
            time.sleep(27)
            assert is_row_unlocked()


@pytest.mark.parametrize(
    "is_old_kernel",
    [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, reason="window probes are too rare"))],
)
def test_a_vanished_client_that_was_not_reading_loses_its_locks(tmp_path, monkeypatch, is_old_kernel):
    if is_old_kernel:
        monkeypatch.setenv("LD_PRELOAD", str(compile_library("old_kernel_sockets", tmp_path)))
    run_in_child_process(check_vanished_client_that_was_not_reading, tmp_path / "cluster")
