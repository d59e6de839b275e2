"""A libpq connection whose calls end after a timeout even if the server is paused or unreachable."""

import contextlib
import select
import time

import psycopg
from psycopg import pq


class SqlError(Exception):
    """sqlstate is None if the connection failed or timed out."""

    def __init__(self, message, sqlstate=None):
        super().__init__(message)
        self.sqlstate = sqlstate

    def is_violation(self):
        return (self.sqlstate or "").startswith("23")


class SqlConnection:
    """Connects on demand. After a SqlError, no transaction is open."""

    def __init__(self, url, timeout):
        self.url = url
        self.timeout = timeout
        self.owner = None  # the psycopg connection around the libpq connection
        self.connection = None
        self.uses_simple_protocol = False  # it must be set before connecting, and allows no parameters
        self.keeps_transaction = False
        self.last_row_count = None  # from the command tag of the last successful query

    @contextlib.contextmanager
    def keep_transaction_after_violation(self):
        """Inside, a violated constraint leaves the failed transaction open, for a rollback to a savepoint."""
        self.keeps_transaction = True
        try:
            yield
        finally:
            self.keeps_transaction = False

    def close(self):
        if self.connection:
            self.owner.close()
        self.connection = None

    def ensure_connected(self):
        if self.connection:
            return
        try:
            # PGconn.connect() would block all threads, because it holds the interpreter lock.
            self.owner = psycopg.connect(self.url, connect_timeout=2)
        except psycopg.OperationalError as error:
            raise SqlError(str(error)) from error
        self.connection = self.owner.pgconn
        if not self.uses_simple_protocol:
            self.connection.enter_pipeline_mode()

    def execute_query(self, text, *parameters):
        return self.execute_pipeline([(text, parameters)])[0]

    def execute_pipeline(self, queries):
        """Sends the (text, parameters) pairs together. Returns the rows of each, with text values."""
        self.ensure_connected()
        try:
            self.send_queries(queries)
            results = self.receive_results()
        except (psycopg.OperationalError, TimeoutError) as error:
            self.close()
            raise SqlError(str(error)) from error
        for result in results:
            if result.status == pq.ExecStatus.FATAL_ERROR:
                sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
                error = SqlError(result.get_error_message(), sqlstate and sqlstate.decode())
                if not (self.keeps_transaction and error.is_violation()):
                    self.roll_back()
                raise error
        self.last_row_count = results[-1].command_tuples
        return [read_rows(result) for result in results]

    def send_queries(self, queries):
        if self.uses_simple_protocol:
            self.connection.send_query(";".join(text for text, _ in queries).encode())
            return
        for text, parameters in queries:
            self.connection.send_query_params(text.encode(), [str(value).encode() for value in parameters])
        self.connection.pipeline_sync()

    def receive_results(self):
        deadline = time.monotonic() + self.timeout
        results = []
        while self.connection.status == pq.ConnStatus.OK:
            if self.connection.is_busy():
                if not select.select([self.connection.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                    raise TimeoutError(f"no response within {self.timeout} s")
                self.connection.consume_input()
            elif result := self.connection.get_result():
                if result.status == pq.ExecStatus.PIPELINE_SYNC:
                    return results
                results.append(result)
            elif self.uses_simple_protocol and self.connection.status == pq.ConnStatus.OK:
                return results
        raise psycopg.OperationalError(self.connection.get_error_message())

    def roll_back(self):
        if self.connection.transaction_status != pq.TransactionStatus.IDLE:
            self.execute_query("ROLLBACK")


def read_rows(result):
    values = ([result.get_value(row, column) for column in range(result.nfields)] for row in range(result.ntuples))
    return [[None if value is None else value.decode() for value in row] for row in values]
