"""A request of a pipeline runs while the replies to the earlier ones wait for the log."""

import contextlib
import os
import signal
import socket
import struct

import pytest
from support.cluster import pause_process, wait_until
from support.protocol import encode_messages


@contextlib.contextmanager
def send_queries(connection, *queries):
    """Yields the connection's socket."""
    with socket.fromfd(connection.fileno(), socket.AF_INET, socket.SOCK_STREAM) as duplicate:
        duplicate.settimeout(60)
        duplicate.sendall(encode_messages(*((b"Q", query.encode() + b"\0") for query in queries)))
        yield duplicate


def receive_bytes(stream, byte_count):
    received = b""
    while len(received) < byte_count:
        received += (part := stream.recv(byte_count - len(received)))
        assert part, "the server has closed the connection"
    return received


def receive_outcome(stream):
    """The command tag or the SQLSTATE of the next request."""
    outcome = None
    while True:
        kind, length = struct.unpack("!ci", receive_bytes(stream, 5))
        body = receive_bytes(stream, length - 4)
        if kind == b"E":
            return next(field[1:].decode() for field in body.split(b"\0") if field.startswith(b"C"))
        if kind == b"C":
            outcome = body[:-1].decode()
        if kind == b"Z" and outcome:
            return outcome


@pytest.fixture
def connection(cluster):
    with cluster.connect_primary(sslmode="disable") as result:
        result.execute("DROP TABLE IF EXISTS entries; CREATE TABLE entries (id int PRIMARY KEY)")
        yield result


def count_commits(cluster):
    return sum(node["metrics"].get("committed_transactions", 0) for node in cluster.list_nodes("primary"))


def test_later_requests_run_but_no_reply_leaves_before_the_log_is_durable(cluster, connection):
    connection.execute("INSERT INTO entries VALUES (0)")
    commit_count = count_commits(cluster)
    stopped_nodes = cluster.list_nodes("log_node")[:2]
    with contextlib.ExitStack() as stack:
        with contextlib.ExitStack() as pause:
            for node in stopped_nodes:
                pause.callback(os.kill, node["pid"], signal.SIGCONT)
                pause_process(node["pid"])
            stream = stack.enter_context(
                send_queries(connection, *(f"INSERT INTO entries VALUES ({i})" for i in (1, 2, 3)))
            )
            wait_until(lambda: count_commits(cluster) == commit_count + 3, "all three requests have run")
            stream.setblocking(False)
            with pytest.raises(BlockingIOError):
                stream.recv(1)
            stream.settimeout(60)
        assert [receive_outcome(stream) for _ in range(3)] == ["INSERT 0 1"] * 3


def test_reply_does_not_wait_for_a_later_request_that_is_blocked(cluster, connection):
    with cluster.connect_primary() as holder:
        holder.execute("SELECT pg_advisory_lock(1)")
        with send_queries(connection, "INSERT INTO entries VALUES (1)", "SELECT pg_advisory_xact_lock(1)") as stream:
            assert receive_outcome(stream) == "INSERT 0 1"
            holder.execute("SELECT pg_advisory_unlock(1)")
            assert receive_outcome(stream) == "SELECT 1"


def test_replies_keep_their_order_with_errors_and_large_results(connection):
    queries, expected = [], []
    for row_id in range(100):
        row_count = 20_000 if row_id % 25 == 0 else row_id
        queries += [f"INSERT INTO entries VALUES ({row_id})"] * 2 + [f"SELECT generate_series(1, {row_count})"]
        expected += ["INSERT 0 1", "23505", f"SELECT {row_count}"]
    with send_queries(connection, *queries) as stream:
        assert [receive_outcome(stream) for _ in queries] == expected


def test_replies_precede_a_fatal_error(connection):
    queries = ["INSERT INTO entries VALUES (1)", "SELECT pg_terminate_backend(pg_backend_pid()), pg_sleep(60)"]
    with send_queries(connection, *queries) as stream:
        assert [receive_outcome(stream) for _ in queries] == ["INSERT 0 1", "57P01"]
