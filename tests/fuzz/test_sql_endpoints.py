"""Mutated SQL text and protocol messages for both SQL endpoints of a real cluster.

Any answer is acceptable except an internal error, a lost session after well-framed input, or the end of a process.
SIDEDB_SEEDS ("17" or "1-1000") chooses the seeds, as for the C++ fuzz tests.
"""

import contextlib
import os
import random
import re
import socket
import struct

import psycopg
import pytest
from psycopg import pq
from support.cluster import REPOSITORY

SEED_BOUNDS = os.environ.get("SIDEDB_SEEDS", "1-2").split("-")
SEEDS = range(int(SEED_BOUNDS[0]), int(SEED_BOUNDS[-1]) + 1)
INPUT_COUNT = 500
TOKEN_PATTERN = re.compile(r"'[^']*'|\d+\.\d+|[\w$]+|[<>=!|:~-]+|\S")

# Name, type and values: the first is ordinary, the others are at the type's limits.
COLUMNS = [
    ("id", "bigint", ["1", "9223372036854775807", "-9223372036854775808"]),
    ("small", "smallint", ["7", "32767", "-32768"]),
    ("number", "integer", ["3", "2147483647", "-2147483648"]),
    ("flag", "boolean", ["t", "f", "f"]),
    ("single", "real", ["1.5", "NaN", "3.4e38"]),
    ("wide", "double precision", ["-0.5", "1e308", "-Infinity"]),
    ("cents", "numeric(12,2)", ["10.25", "9999999999.99", "0"]),
    ("exact", "numeric", ["1.50", "1e-300", "NaN"]),
    ("word", "text", ["day", "", "é%_\\"]),
    ("code", "char(4)", ["ab", "", "漢漢漢漢"]),
    ("bytes", "bytea", ["\\x00ff", "", "\\x80"]),
    ("token", "uuid", ["a0eebc999c0b4ef8bb6d6bb9bd380a11", "0" * 32, "f" * 32]),
    ("day", "date", ["2024-02-29", "infinity", "4713-01-01 BC"]),
    ("stamp", "timestamp", ["2024-02-29 12:00", "-infinity", "294246-12-31 23:59:59"]),
    ("instant", "timestamptz", ["2024-03-31 00:30+00", "infinity", "4713-01-01 00:00+00 BC"]),
    ("span", "interval", ["1 day 02:00", "178956970 years", "-2147483648 days"]),
    ("document", "jsonb", ['{"a": [1, null]}', "1e300", '"x"']),
]
TYPES = [type_name for _, type_name, _ in COLUMNS]
OPERANDS = [
    *("NULL", "0", "-1", "2", "100000", "0.0", "'year'", "'epoch'", "'UTC'", "'(a*)*b'"),
    *(f"'{value}'::{type_name}" for _, type_name, values in COLUMNS for value in values),
]
OPERATORS = ["+", "-", "*", "/", "%", "^", "||", "<", "=", "<<", "&", "->", "->>", "~", "LIKE", "AT TIME ZONE"]
FUNCTIONS = """abs age avg btrim ceil chr coalesce concat date_part date_trunc exp floor greatest initcap left length ln
    lower lpad ltrim make_date max md5 min mod nullif power repeat replace reverse right round rpad sign split_part sqrt
    starts_with string_agg strpos substr substring sum to_char to_timestamp trunc upper""".split()

STATEMENTS = [
    line.partition("\\bind")[0].partition(" -- ")[0]
    for script in sorted(REPOSITORY.glob("tests/sql/*.sql"))
    for line in script.read_text().splitlines()
    if line and not line.startswith("--")
]
TOKENS = [token for statement in STATEMENTS for token in TOKEN_PATTERN.findall(statement)]


def generate_expression(generator, depth):
    choice = generator.randrange(6 if depth > 0 else 2)
    if choice < 2:
        return generator.choice(OPERANDS) if choice == 0 else generator.choice(COLUMNS)[0]
    operands = [generate_expression(generator, generator.randrange(depth)) for _ in range(3)]
    if choice == 2:
        return f"({operands[0]})::{generator.choice(TYPES)}"
    if choice == 3:
        return f"({operands[0]} {generator.choice(OPERATORS)} {operands[1]})"
    return f"{generator.choice(FUNCTIONS)}({', '.join(operands[: generator.choice([1, 1, 2, 2, 3])])})"


def mutate_statement(generator, statement):
    tokens = TOKEN_PATTERN.findall(statement)
    for _ in range(generator.randrange(3)):
        position = generator.randrange(len(tokens) + 1)
        replacement = generator.choice([[generator.choice(source)] for source in (TOKENS, OPERANDS, tokens or TOKENS)])
        tokens[position : position + generator.choice([0, 1, 1, 1, 2])] = replacement[: generator.randrange(5)]
    return " ".join(tokens)


def generate_statement(generator):
    if generator.randrange(2) == 0:
        return mutate_statement(generator, generator.choice(STATEMENTS))
    expression = generate_expression(generator, 3)
    return f"SELECT {expression} FROM samples WHERE id = {generator.choice(COLUMNS[0][2])}"


def mutate_bytes(generator, data):
    position = generator.randrange(len(data) + 1)
    size = generator.choice([1, 2, 4, 8])
    replacement = generator.choice(
        [generator.randbytes(size), bytes(size), b"\xff" * size, b"\x7f".ljust(size, b"\xff")]
    )
    return data[:position] + replacement + data[position + generator.choice([0, size, size, size, 2 * size]) :]


def encode_message(kind, body):
    return kind + struct.pack("!i", len(body) + 4) + body


@pytest.fixture(scope="module")
def binary_values(cluster):
    """Creates the table of samples and those of the SQL scripts. Returns (column, type OID, value in binary form)."""
    with cluster.connect_primary() as connection:
        definitions = ", ".join(f"{name} {type_name}" for name, type_name, _ in COLUMNS)
        connection.execute(f"CREATE TABLE samples ({definitions}, PRIMARY KEY (id))")
        connection.execute("CREATE INDEX ON samples (exact, day, wide)")
        for row in zip(*(values for _, _, values in COLUMNS), strict=True):
            connection.execute("INSERT INTO samples VALUES ({})".format(", ".join(f"'{value}'" for value in row)))
        for statement in STATEMENTS:
            if statement.startswith(("CREATE", "INSERT")):
                connection.pgconn.exec_(statement.encode())
                connection.pgconn.exec_(b"COMMIT")  # the line may have begun a transaction
                connection.execute("RESET search_path")
        result = connection.pgconn.exec_params(b"SELECT * FROM samples", [], result_format=pq.Format.BINARY)
        assert result.ntuples > 0, result.error_message
    return [
        (result.fname(i).decode(), result.ftype(i), result.get_value(row, i))
        for row in range(result.ntuples)
        for i in range(result.nfields)
    ]


@pytest.fixture(params=["primary", "scan"])
def connection(request, cluster, binary_values):
    with getattr(cluster, f"connect_{request.param}")(options="-c statement_timeout=10s") as opened:
        yield opened
        opened.close()
    assert not cluster.list_failed_checks()
    assert all(node["pid"] for node in cluster.get_status()["nodes"])


def find_defect(connection, result):
    if connection.pgconn.status != pq.ConnStatus.OK or result.error_field(pq.DiagnosticField.SQLSTATE) == b"XX000":
        return result.error_message.decode(errors="replace") or "the connection was lost"
    return None


@pytest.mark.parametrize("seed", SEEDS)
def test_mutated_statements(connection, seed):
    generator = random.Random(seed)
    for _ in range(INPUT_COUNT):
        statement = generate_statement(generator)
        assert not find_defect(connection, connection.pgconn.exec_(statement.encode())), statement
        if connection.pgconn.transaction_status == pq.TransactionStatus.INERROR:
            connection.pgconn.exec_(b"ROLLBACK")


@pytest.mark.parametrize("seed", SEEDS)
def test_mutated_binary_parameters(connection, binary_values, seed):
    generator = random.Random(seed)
    for _ in range(INPUT_COUNT // 2):
        column, type_oid, value = generator.choice(binary_values)
        value = mutate_bytes(generator, value)
        expression = generator.choice(
            ["$1", f"$1::{generator.choice(TYPES)}", f"$1 {generator.choice(OPERATORS)} {column}"]
        )
        statement = f"SELECT {expression} FROM samples WHERE {column} <> $1".encode()
        result = connection.pgconn.exec_params(
            statement, [value], [type_oid], [pq.Format.BINARY], generator.choice(list(pq.Format))
        )
        assert not find_defect(connection, result), (statement, value)


@pytest.mark.parametrize("seed", SEEDS)
def test_mutated_message_sequences(connection, seed):
    messages = [
        (b"Q", b"BEGIN\0"),
        (b"P", b"s\0SELECT id, word FROM samples WHERE id <> $1 ORDER BY id\0" + struct.pack("!hi", 1, 20)),
        (b"D", b"Ss\0"),
        (b"B", b"p\0s\0" + struct.pack("!hhhiqhhh", 1, 1, 1, 8, 5, 2, 0, 1)),
        (b"D", b"Pp\0"),
        (b"E", b"p\0" + struct.pack("!i", 1)),
        (b"S", b""),
        (b"Q", b"DEALLOCATE ALL; SELECT count(*) FROM samples\0"),
        (b"E", b"p\0" + struct.pack("!i", 1)),
        (b"C", b"Ss\0"),
        (b"P", b"\0COMMIT\0\0\0"),
        (b"B", bytes(8)),
        (b"E", bytes(5)),
        (b"E", b"p\0" + struct.pack("!i", 0)),
        (b"S", b""),
    ]
    login_messages = [
        (b"", b"\0\3\0\0user\0sidedb\0TimeZone\0UTC\0\0"),
        (b"p", b"SCRAM-SHA-256\0" + struct.pack("!i", 9) + b"n,,n=,r=a"),
    ]
    generator = random.Random(seed)
    for _ in range(INPUT_COUNT // 10):
        session = [*login_messages, *messages]
        for _ in range(generator.randint(1, 3)):
            position = generator.randrange(len(session))
            kind, body = session[position]
            session[position : position + 1] = generator.choice(
                [[], [(kind, mutate_bytes(generator, body))], [(kind, body), generator.choice(messages)]]
            )
        with contextlib.ExitStack() as stack:
            if session[: len(login_messages)] == login_messages:
                # libpq logs in, so that the other messages reach a session.
                del session[: len(login_messages)]
                logged_in = stack.enter_context(contextlib.closing(psycopg.connect(connection.info.dsn)))
                client = stack.enter_context(socket.fromfd(logged_in.fileno(), socket.AF_INET, socket.SOCK_STREAM))
            else:
                client = stack.enter_context(socket.create_connection((connection.info.host, connection.info.port)))
            client.settimeout(120)
            # The server may refuse the session, and close the socket, at any message.
            with contextlib.suppress(ConnectionError):
                client.sendall(b"".join(encode_message(*message) for message in [*session, (b"X", b"")]))
                assert b"CXX000\0" not in client.makefile("rb").read(), session
    assert connection.execute("SELECT count(*) FROM samples").fetchone() == (3,)
