"""A primary that cannot confirm its term gives no answer that depends on its catalog or its listeners."""

import concurrent.futures
import contextlib
import os
import signal

import psycopg
from support.cluster import pause_process

STATEMENTS = [
    "TABLE invoices",
    "SELECT price FROM bookings",
    "NOTIFY bookings",
    "BEGIN; LOCK ports",  # of a table that no other statement would wait for
    "SET ROLE clerk",
]


def is_answered(connection, statement):
    try:
        connection.execute(statement)
    except psycopg.Error as error:
        return error.sqlstate is not None and not connection.closed
    return True


def test_reply_without_a_snapshot_waits_for_the_log_nodes(create_cluster):
    cluster = create_cluster()
    log_process_ids = [node["pid"] for node in cluster.list_nodes("log_node")]
    with concurrent.futures.ThreadPoolExecutor(len(STATEMENTS)) as executor, contextlib.ExitStack() as stack:
        connections = [stack.enter_context(contextlib.closing(cluster.connect_primary())) for _ in STATEMENTS]
        connections[0].execute("CREATE TABLE bookings (id int); CREATE TABLE ports (id int); CREATE ROLE clerk")
        with contextlib.ExitStack() as pauses:
            for process_id in log_process_ids:
                pauses.callback(os.kill, process_id, signal.SIGCONT)
                pause_process(process_id)
            replies = [executor.submit(is_answered, *request) for request in zip(connections, STATEMENTS, strict=True)]
            # The lease, which a successor can break, lasts longer.
            concurrent.futures.wait(replies, timeout=0.3)
            answered = [
                text for text, reply in zip(STATEMENTS, replies, strict=True) if reply.done() and reply.result()
            ]
        concurrent.futures.wait(replies)
    assert answered == []
