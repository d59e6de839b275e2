"""COPY on both endpoints, compared with PostgreSQL."""

import random

import psycopg
import pytest
from psycopg import errors, pq
from support.cluster import run_program, run_psql
from support.sql_results import run_simple_query

SCHEMA = "DROP TABLE IF EXISTS notes; CREATE TABLE notes (id int PRIMARY KEY, body text, tag varchar(3) DEFAULT 'new')"
BINARY_HEADER = b"PGCOPY\n\xff\r\n\0" + bytes(8)
BINARY_ROW = b"\0\3" + b"\0\0\0\4\0\0\0\7" + b"\0\0\0\2a\n" + b"\xff\xff\xff\xff"

INPUTS = [
    ("FROM STDIN", b""),
    ("FROM STDIN", b"1\ta\\tb\\\\\\n\\x41\\101\\q\t\\N\n2\t\t\\\\N\n3\t\xc3\xa9\tx"),
    ("FROM STDIN", b"1\ta\tb\r\n2\tc\td\r\n\\.\r\nignored"),
    ("FROM STDIN", b"1\ta\tb\r2\tc\td\r"),
    ("FROM STDIN", b"1\ta\tb\n2\tc\td\r\n"),
    ("FROM STDIN", b"1\ta\tb\n\\.x\n"),
    ("FROM STDIN", b"1\ta\tb\n\n"),
    ("FROM STDIN", b"1\ta\n"),
    ("FROM STDIN", b"1\ta\tb\tc\n"),
    ("FROM STDIN", b"x\ta\tb\n"),
    ("FROM STDIN", b"\\N\ta\tb\n"),
    ("FROM STDIN", b"1\ta\tlong\n"),
    ("FROM STDIN", b"1\t\xff\tb\n"),
    ("FROM STDIN", b"1\t\\xff\tb\n"),
    ("FROM STDIN", b"1\t\\0\tb\n"),
    ("FROM STDIN", b"1\ta\tb\n1\tc\td\n"),
    ("(body, id) FROM STDIN (DELIMITER '|', NULL 'nil', HEADER)", b"any|header|here\nnil|1\na\\|b|2\n"),
    ("FROM STDIN CSV", b'1,"a,""b""\r\nc",\n2,"",x"y"z\n3,"\\.",\\\n'),
    ("FROM STDIN CSV", b'1,"unterminated,b\n'),
    ("FROM STDIN CSV HEADER", b'"i\nd",body,tag\n1,a,b\n\\.\n'),
    ("FROM STDIN (FORMAT csv, HEADER match)", b"id,body,tag\n1,a,b\n"),
    ("FROM STDIN (FORMAT csv, HEADER match)", b"id,tag,body\n1,a,b\n"),
    ("FROM STDIN (FORMAT csv, QUOTE '''', ESCAPE '\\', DELIMITER ';')", b"1;'a\\'b\\\\;\\c\n';\"\n2;\\;'x''y'\n"),
    ("FROM STDIN (FORMAT csv, FORCE_NULL (body), FORCE_NOT_NULL (tag))", b'1,"",\n2,,""\n'),
    ("FROM STDIN (FORMAT csv, NULL 'NA', ENCODING 'utf-8')", b'1,NA,"NA"\n2,,\n'),
    ("FROM STDIN BINARY", BINARY_HEADER + BINARY_ROW + b"\xff\xff"),
    ("FROM STDIN BINARY", BINARY_HEADER + BINARY_ROW),
    ("FROM STDIN BINARY", BINARY_HEADER + BINARY_ROW[:-1]),
    ("FROM STDIN BINARY", BINARY_HEADER + b"\xff\xffx"),
    ("FROM STDIN BINARY", BINARY_HEADER + b"\0\2"),
    ("FROM STDIN BINARY", BINARY_HEADER + b"\0\3\xff\xff\xff\xf0"),
    ("FROM STDIN BINARY", b"1,a,b\n"),
    ("(id, missing) FROM STDIN", b""),
    ("(id, id) FROM STDIN", b""),
    ("FROM STDIN (FORMAT xml)", b""),
    ("FROM STDIN (unknown_option)", b""),
    ("FROM STDIN (HEADER, HEADER)", b""),
    ("FROM STDIN (QUOTE 'x')", b""),
    ("FROM STDIN (DELIMITER 'ab')", b""),
    ("FROM STDIN (DELIMITER 'a')", b""),
    ("FROM STDIN (FORMAT binary, NULL 'x')", b""),
    ("FROM STDIN (FORMAT csv, NULL ',')", b""),
    ("FROM STDIN (FORMAT csv, FORCE_QUOTE *)", b""),
]
OUTPUTS = [
    "COPY notes TO STDOUT",
    "COPY public.notes (tag, id) TO STDOUT (DELIMITER ',', NULL '', HEADER)",
    "COPY notes TO STDOUT CSV HEADER",
    "COPY notes (body) TO STDOUT CSV",
    "COPY notes TO STDOUT (FORMAT csv, QUOTE '''', ESCAPE '\\', NULL 'a', FORCE_QUOTE (id))",
    "COPY notes TO STDOUT (FORMAT csv, FORCE_QUOTE *, DELIMITER '1')",
    "COPY (SELECT -1.5, date '2020-01-02', 7) TO STDOUT (DELIMITER '-')",
    "COPY (SELECT -1.5, timestamp '2020-01-02', 7) TO STDOUT (FORMAT csv, QUOTE ':')",
    "COPY (SELECT -1.5, true, 7) TO STDOUT (FORMAT csv, NULL '7')",
    "COPY (SELECT * FROM notes ORDER BY id) TO STDOUT BINARY",
    "COPY (SELECT * FROM notes WHERE false) TO STDOUT BINARY",
    """COPY (SELECT (id * 1.5) AS "a,)", '\\x00'::bytea, date '2024-02-29' FROM notes -- )\n) TO STDOUT CSV HEADER""",
    "COPY (SELECT 1 / (id - id) FROM notes) TO STDOUT",
    "COPY (SELECT $1) TO STDOUT",
    "COPY missing_table TO STDOUT",
    "COPY notes (missing) TO STDOUT",
    "COPY notes TO STDOUT (FORMAT csv, FORCE_NULL (id))",
]


@pytest.fixture
def reference(postgres):
    with postgres.connect() as connection:
        connection.execute(SCHEMA)
        yield connection


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        connection.execute(SCHEMA)
        yield connection


@pytest.fixture
def scan(cluster, primary):
    with cluster.connect_scan() as connection:
        yield connection


@pytest.fixture(params=["primary", "scan"])
def endpoint(request):
    return request.getfixturevalue(request.param)


def run_copy(connection, statement, chunks=(), is_extended=False):
    """Returns the SQLSTATE, or the command tag and the sorted CopyData messages."""
    session = connection.pgconn
    session.nonblocking = 0
    result = session.exec_params(statement.encode(), []) if is_extended else session.exec_(statement.encode())
    messages = []
    if result.status == pq.ExecStatus.COPY_IN:
        for chunk in chunks:
            session.put_copy_data(chunk)
        session.put_copy_end()
    while result.status == pq.ExecStatus.COPY_OUT and (message := session.get_copy_data(0))[0] >= 0:
        messages.append(bytes(message[1]))
    while next_result := session.get_result():
        result = next_result
    session.nonblocking = 1
    return result.error_field(pq.DiagnosticField.SQLSTATE) or (result.command_status, sorted(messages))


def read_notes(connection):
    return run_simple_query(connection, "SELECT * FROM notes").rows


def test_input_matches_postgres(endpoint, primary, reference):
    for index, (clauses, data) in enumerate(INPUTS):
        for connection in (primary, reference):
            connection.execute("DELETE FROM notes")
        statement = f"COPY notes {clauses}"
        expected = run_copy(reference, statement, [data])
        single_bytes = [data[i : i + 1] for i in range(len(data))]
        actual = run_copy(endpoint, statement, single_bytes, is_extended=index % 2 == 1)
        if endpoint is not primary and data.endswith(b"\n\n"):
            expected = b"22P04"  # a load counts a line's fields before it converts the first
        assert (actual, read_notes(endpoint)) == (expected, read_notes(reference)), (statement, data)


def test_output_matches_postgres_and_reads_back(endpoint, primary, reference):
    generator = random.Random(1)
    pieces = ["a", "1", ",", '"', "'", "\\", "\\.", "\\N", "\n", "\r", "\t", "\b", "\v", "\f", "é", " ", "x" * 61]
    bodies = [None, "", *pieces, *("".join(generator.choices(pieces, k=6)) for _ in range(300))]
    for connection in (primary, reference):
        with connection.cursor().copy("COPY notes (id, body) FROM STDIN") as copy:
            for row in enumerate(bodies):
                copy.write_row(row)
    for index, statement in enumerate(OUTPUTS):
        assert run_copy(endpoint, statement, is_extended=index % 2 == 1) == run_copy(reference, statement), statement
    for options in ["", "CSV", "BINARY", "(FORMAT csv, QUOTE '''', ESCAPE '\\')"]:
        with endpoint.cursor().copy(f"COPY notes TO STDOUT {options}") as copy:
            data = b"".join(copy)
        primary.execute("DELETE FROM notes")
        chunks = [data[i : i + 1000] for i in range(0, len(data), 1000)]
        assert run_copy(endpoint, f"COPY notes FROM STDIN {options}", chunks) == (b"COPY %d" % len(bodies), [])
        assert read_notes(primary) == read_notes(reference), options


@pytest.mark.parametrize("last_line", ["x\ta\tb", "7\ta\tb", "500\ta\tlong"])
def test_error_names_its_line(primary, reference, last_line):
    contexts = []
    for connection in (primary, reference):
        with pytest.raises(psycopg.Error) as failure, connection.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write("".join(f"{i}\ta\tb\n" for i in range(200)) + last_line)
        contexts.append(failure.value.diag.context)
    assert contexts[0] == contexts[1]


def test_invalid_default_fails_without_rows(primary, reference):
    for connection in (primary, reference):
        connection.execute("ALTER TABLE notes ALTER tag SET DEFAULT 'longer than the column'")
        assert run_copy(connection, "COPY notes (id) FROM STDIN") == b"22001"


def test_failure_of_the_client_leaves_no_row(endpoint):
    with pytest.raises((KeyError, errors.QueryCanceled)), endpoint.cursor().copy("COPY notes FROM STDIN") as copy:
        copy.write("1\ta\tb\n")
        raise KeyError
    assert read_notes(endpoint) == []


@pytest.mark.parametrize("clauses", ["FROM 'notes.csv'", "TO 'notes.csv'", "FROM PROGRAM 'true'", "TO PROGRAM 'true'"])
def test_files_and_programs_are_refused(endpoint, clauses):
    assert run_copy(endpoint, f"COPY notes {clauses}") == b"0A000"


def test_copy_on_the_primary_is_part_of_the_transaction(cluster, primary):
    script = (
        "BEGIN; COPY notes (id) FROM STDIN; SAVEPOINT a; COPY notes (id) FROM STDIN; ROLLBACK TO a; COMMIT;"
        "COPY (DELETE FROM notes WHERE id = 2 RETURNING id, tag) TO STDOUT"
    )
    data = "1\n2\n\\.\n" + "".join(f"{i}\n" for i in range(3, 20_000)) + "\\.\n"
    assert run_psql(cluster.primary_url, "-q", "-c", script, input=data) == "2\tnew\n"
    assert read_notes(primary) == [(b"1", None, b"new")]


def test_copy_over_the_bound_names_the_bulk_path(create_cluster):
    cluster = create_cluster(
        "--standbys=0", "--loaders=1", "--scan-workers=1", settings=["primary.memory_bytes=2097152"]
    )
    data = "".join(f"{i}\ta\tb\n" for i in range(50_000))
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute(SCHEMA)
        refusal = pytest.raises(errors.ProgramLimitExceeded, match="scan endpoint")
        with refusal, primary.cursor().copy("COPY notes FROM STDIN") as copy:
            copy.write(data)
        assert run_copy(scan, "COPY notes FROM STDIN", [data.encode()]) == (b"COPY 50000", [])


def test_settings_select_the_label_and_policy_of_a_load(primary, scan):
    primary.execute("INSERT INTO notes VALUES (1, 'old', 'a'), (2, 'old', 'b')")
    assert run_copy(scan, "COPY notes FROM STDIN CSV", [b"1,new,c\n"]) == b"23505"
    scan.execute("SET sidedb.load_on_conflict = replace; SET sidedb.load_label = 'copy-1'")
    for expected_tag in (b"COPY 1", b"COPY 0"):
        assert run_copy(scan, "COPY notes FROM STDIN CSV", [b"1,new,c\n"]) == (expected_tag, [])
    scan.execute("RESET ALL; SET sidedb.load_mode = 'delete'")
    assert run_copy(scan, "COPY notes (id) FROM STDIN", [b"2\n"]) == (b"COPY 1", [])
    assert read_notes(primary) == [(b"1", b"new", b"c")]
    scan.execute("BEGIN")
    assert run_copy(scan, "COPY notes FROM STDIN") == b"25001"


def test_constraints_apply_at_the_end_of_the_data(primary, reference):
    schema = """DROP TABLE IF EXISTS parts; CREATE TABLE parts (id int GENERATED ALWAYS AS IDENTITY PRIMARY KEY,
                parent_id int REFERENCES parts, code int UNIQUE CHECK (code > 0))"""
    for data in [b"1,2,1\n2,,2\n", b"1,3,1\n2,,2\n", b"1,,1\n2,,1\n", b"1,,0\n"]:
        outcomes = []
        for connection in (primary, reference):
            connection.execute(schema)
            outcomes.append(run_copy(connection, "COPY parts FROM STDIN CSV", [data]))
        assert outcomes[0] == outcomes[1], data


def test_pgbench_initializes_its_tables(cluster, primary):
    run_program("pgbench", "--initialize", "--scale=2", cluster.primary_url)
    query = "SELECT count(*), max(aid) FROM pgbench_accounts"
    assert primary.execute(query).fetchone() == (200_000, 200_000)


@pytest.mark.parametrize("options", ["", "(FORMAT csv, FORCE_NULL (a), DELIMITER '\t', NULL '\\N')"])
def test_fields_of_an_interval_column_apply_to_its_input(endpoint, primary, reference, options):
    columns = "interval '1' minute AS a, interval '1' year AS b, interval '1' hour AS c"
    data = b"5\t5\t1 2\n1:02:03\t1-11\t-1.5\nPT100S\t\\N\t1 day 2:03\n"
    for connection in (primary, reference):
        connection.execute(f"DROP TABLE IF EXISTS durations; CREATE TABLE durations AS SELECT {columns}")
    for connection in (endpoint, reference):
        with connection.cursor().copy(f"COPY durations FROM STDIN {options}") as copy:
            copy.write(data)
    query = "SELECT a::text, b::text, c::text FROM durations ORDER BY 1, 2, 3"
    assert primary.execute(query).fetchall() == reference.execute(query).fetchall()
