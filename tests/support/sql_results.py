"""Everything that a client can observe of a statement, in a form that compares equal between servers."""

import dataclasses
import re

from psycopg import pq

FIRST_GENERATED_OID = 10000  # PostgreSQL fixes only lower ones


@dataclasses.dataclass
class Outcome:
    sqlstate: str | None = None
    command_tag: bytes | None = None
    columns: list = dataclasses.field(default_factory=list)  # of (name, identify_type(), type modifier)
    rows: list = dataclasses.field(default_factory=list)  # of tuples of text values
    parameter_types: list = dataclasses.field(default_factory=list)
    transaction_status: int = 0
    message: str = dataclasses.field(default="", compare=False)
    violation_fields: tuple = dataclasses.field(default=(), compare=False)  # of an integrity constraint violation


def is_ordered(statement):
    """Whether statement has ORDER BY outside parentheses."""
    depth = 0
    for token in re.findall(r"'[^']*'|[()]|ORDER BY", statement):
        depth += {"(": 1, ")": -1}.get(token, 0)
        if token == "ORDER BY" and depth == 0:
            return True
    return False


def identify_type(connection, oid):
    """The OID of a built-in type, or the name of a user's type, whose OID each server chooses."""
    if oid < FIRST_GENERATED_OID:
        return oid
    result = connection.pgconn.exec_(b"SELECT pg_catalog.format_type(%d, NULL)" % oid)
    assert result.status == pq.ExecStatus.TUPLES_OK, result.error_message
    assert result.get_value(0, 0) != b"???", f"no type has OID {oid}"
    return result.get_value(0, 0)


def read_outcome(connection, result, statement=None, identify_type=identify_type):
    """The rows are sorted if statement is given and has no ORDER BY."""
    outcome = Outcome(transaction_status=connection.pgconn.transaction_status)
    if result.status == pq.ExecStatus.FATAL_ERROR:
        outcome.sqlstate = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"none").decode()
        outcome.message = result.error_message.decode(errors="replace")
        if outcome.sqlstate.startswith("23"):
            outcome.violation_fields = tuple(result.error_field(code) for code in b"MDstcn")
        return outcome
    fields = range(result.nfields)
    outcome.command_tag = result.command_status
    outcome.columns = [(result.fname(i), identify_type(connection, result.ftype(i)), result.fmod(i)) for i in fields]
    outcome.rows = [tuple(result.get_value(row, i) for i in fields) for row in range(result.ntuples)]
    if statement is not None and not is_ordered(statement):
        outcome.rows.sort(key=repr)
    return outcome


def run_simple_query(connection, statement):
    """The outcome of the last statement that ran. Rows are sorted unless statement has ORDER BY."""
    return read_outcome(connection, connection.pgconn.exec_(statement.encode()), statement)


def run_prepared_statement(connection, statement, parameters):
    """Like run_simple_query, with text parameters (None is NULL) whose types the server infers."""
    result = connection.pgconn.prepare(b"", statement.encode())
    if result.status == pq.ExecStatus.FATAL_ERROR:
        return read_outcome(connection, result, statement)
    description = connection.pgconn.describe_prepared(b"")
    parameter_types = [identify_type(connection, description.param_type(i)) for i in range(description.nparams)]
    if any(isinstance(parameter_type, bytes) for parameter_type in parameter_types):
        connection.pgconn.prepare(b"", statement.encode())  # the query for the name has replaced the unnamed statement
    values = [None if parameter is None else parameter.encode() for parameter in parameters]
    outcome = read_outcome(connection, connection.pgconn.exec_prepared(b"", values), statement)
    outcome.parameter_types = parameter_types
    return outcome


def run_pipeline(connection, statements):
    """Sends statements before one Sync. Returns the SQLSTATE of the first that fails, or None."""
    connection.pgconn.enter_pipeline_mode()
    for statement in statements:
        connection.pgconn.send_query_params(statement.encode(), None)
    connection.pgconn.pipeline_sync()
    sqlstate = None
    while (result := connection.pgconn.get_result()) is None or result.status != pq.ExecStatus.PIPELINE_SYNC:
        assert connection.pgconn.status == pq.ConnStatus.OK, connection.pgconn.error_message
        if result is not None and result.status == pq.ExecStatus.FATAL_ERROR:
            sqlstate = read_outcome(connection, result).sqlstate
    connection.pgconn.exit_pipeline_mode()
    return sqlstate


def read_text_rows(connection, query):
    """The rows of a query that must succeed, as lists of strings and None."""
    outcome = run_simple_query(connection, query)
    assert outcome.sqlstate is None, outcome.message
    return [[None if value is None else value.decode() for value in row] for row in outcome.rows]
