"""Runs one statement on one connection."""

import contextlib
import os
import select
import socket
import threading

import psycopg
from psycopg import pq
from support.sql_results import Outcome, read_outcome


def is_in_transaction(connection):
    return connection.pgconn.transaction_status != pq.TransactionStatus.IDLE


def wait_for_result(libpq):
    """libpq may already have read the result, such as an error that precedes the data of a COPY."""
    with contextlib.suppress(psycopg.OperationalError):  # get_result() reports a lost connection
        while libpq.is_busy():
            select.select([libpq.socket], [], [])
            libpq.consume_input()


def run_statement(connection, text, copy_data=b""):
    """The outcome, with the rows in the order of arrival. Each line of COPY TO is a row."""
    libpq = connection.pgconn
    if libpq.status != pq.ConnStatus.OK:
        return Outcome(sqlstate="none", message="the connection is lost")
    libpq.nonblocking = 0
    result = libpq.exec_(text.encode(errors="surrogateescape"))
    copied_rows = []
    while result.status in (pq.ExecStatus.COPY_IN, pq.ExecStatus.COPY_OUT):
        if result.status == pq.ExecStatus.COPY_IN:
            libpq.put_copy_data(copy_data)
            libpq.put_copy_end()
            # get_result() would hold the interpreter lock, and so keep disconnect_after() from running.
            wait_for_result(libpq)
        else:
            while (chunk := libpq.get_copy_data(0))[0] >= 0:
                copied_rows.append((bytes(chunk[1]),))
        while following_result := libpq.get_result():
            result = following_result
            if result.status in (pq.ExecStatus.COPY_IN, pq.ExecStatus.COPY_OUT):
                break
    # A query for a type's name would disturb the session, and the statement may have dropped the type.
    outcome = read_outcome(connection, result, identify_type=lambda _, oid: oid)
    outcome.rows = outcome.rows or ([] if outcome.sqlstate else copied_rows)
    return outcome


@contextlib.contextmanager
def disconnect_after(connection, timeout):
    """Ends a call that a server does not answer within timeout seconds, which then fails like any lost connection."""

    def shut_down_socket():
        with socket.socket(fileno=os.dup(connection.pgconn.socket)) as duplicate:
            duplicate.shutdown(socket.SHUT_RDWR)

    timer = threading.Timer(timeout, shut_down_socket)
    timer.start()
    try:
        yield
    finally:
        timer.cancel()


@contextlib.contextmanager
def roll_back_afterwards(connection):
    """Undoes what the block does, inside a transaction too."""
    is_nested = is_in_transaction(connection)
    run_statement(connection, "SAVEPOINT differential_trial" if is_nested else "BEGIN")
    yield
    run_statement(connection, "ROLLBACK TO differential_trial; RELEASE differential_trial" if is_nested else "ROLLBACK")


def run_recoverably(connection, statement):
    """Runs the statement so that its failure does not abort the current transaction."""
    # COPY FREEZE fails unless its table was created or truncated after the latest savepoint.
    if not is_in_transaction(connection) or statement.is_transaction_control() or "freeze" in statement.list_words():
        return run_statement(connection, statement.text, statement.copy_data)
    run_statement(connection, "SAVEPOINT differential_statement")
    outcome = run_statement(connection, statement.text, statement.copy_data)
    if outcome.sqlstate:
        run_statement(connection, "ROLLBACK TO differential_statement")
    run_statement(connection, "RELEASE differential_statement")
    return outcome
