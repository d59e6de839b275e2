"""Transactions with much DDL, and catalogs whose transfer takes longer than a request's timeout."""

import contextlib
import socket
import subprocess
import threading
import time

import psycopg
import pytest
from support.cluster import wait_until

MEBIBYTE = 1 << 20
COLUMN_COUNT = 130
COMMENT = "x" * 65_000
SMALL_CLUSTER = ("--log-nodes=1", "--page-servers=1", "--loaders=0", "--scan-workers=0", "--standbys=0")


def create_wide_table(connection, name):
    connection.execute(f"CREATE TABLE {name} ({', '.join(f'c{index} int' for index in range(COLUMN_COUNT))})")


def create_large_view(connection, name, size_bytes):
    connection.execute(f"CREATE VIEW {name} AS SELECT '{'x' * size_bytes}' AS filler")


def test_a_transaction_changes_every_column_of_a_large_definition(cluster):
    with cluster.connect_primary() as connection:
        with connection.transaction():
            create_wide_table(connection, "wide")
            for index in range(COLUMN_COUNT):
                connection.execute(f"COMMENT ON COLUMN wide.c{index} IS '{COMMENT}'")
            with connection.transaction(force_rollback=True):
                connection.execute("COMMENT ON COLUMN wide.c0 IS NULL")
        query = f"SELECT count(col_description('wide'::regclass, n)) FROM generate_series(1, {COLUMN_COUNT}) n"
        assert connection.execute(query).fetchone() == (COLUMN_COUNT,)


def test_too_many_schema_changes_fail_their_transaction_alone(cluster):
    with cluster.connect_primary() as connection:
        create_wide_table(connection, "unchanged")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded, match="schema changes"), connection.transaction():
            for index in range(COLUMN_COUNT):
                connection.execute(f"SAVEPOINT step; COMMENT ON COLUMN unchanged.c{index} IS '{COMMENT}'")
        assert connection.execute("SELECT col_description('unchanged'::regclass, 1)").fetchone() == (None,)


def forward_slowly(source, destination, bytes_per_second):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            destination.sendall(data)
            time.sleep(len(data) / bytes_per_second)
    with contextlib.suppress(OSError):
        destination.shutdown(socket.SHUT_RDWR)
    source.close()


def serve_slow_link(listener, target_port, bytes_per_second):
    with contextlib.suppress(OSError):
        while True:
            client, server = listener.accept()[0], socket.create_connection(("127.0.0.1", target_port))
            for streams in ((client, server), (server, client)):
                threading.Thread(target=forward_slowly, args=(*streams, bytes_per_second), daemon=True).start()


def test_a_primary_starts_although_the_catalog_takes_seconds_to_arrive(create_cluster):
    cluster = create_cluster(*SMALL_CLUSTER)
    with cluster.connect_primary() as connection:
        create_large_view(connection, "large", 4 * MEBIBYTE)
    cluster.kill_node("primary-1")
    log_port = int(cluster.get_node("log-1")["address"].split(":")[1])
    proxied_file = cluster.directory / "proxied.toml"
    # log-1 is the file's first node.
    proxied_file.write_text(cluster.cluster_file.read_text().replace("127.0.0.1", "127.0.0.2", 1))
    with contextlib.ExitStack() as stack:
        for port in (log_port, log_port + 1):
            listener = stack.enter_context(socket.create_server(("127.0.0.2", port)))
            stack.callback(listener.shutdown, socket.SHUT_RDWR)
            threading.Thread(target=serve_slow_link, args=(listener, port, 2 * MEBIBYTE), daemon=True).start()
        command = [cluster.executable, "serve", "--cluster", proxied_file, "--node", "primary-1"]
        stack.callback(stack.enter_context(subprocess.Popen(command)).kill)
        wait_until(lambda: "term" in cluster.get_node("primary-1")["metrics"], "primary-1 is active", timeout=60)
        with cluster.connect_primary() as connection:
            connection.execute("DROP VIEW large")
