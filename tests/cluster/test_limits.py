"""The largest documented inputs work on every path, and larger ones get an error that ends no process."""

import contextlib
import hashlib
import os
import random
import re
import resource
from pathlib import Path

import psycopg
import pytest
from support.cluster import wait_until
from support.loading import run_failing_load, run_load
from support.sanitizers import requires_own_allocator

MEBIBYTE = 1 << 20
MAXIMUM_VALUE_BYTES = 16 * MEBIBYTE
MAXIMUM_KEY_BYTES = 2704


def generate_text(seed, size=MAXIMUM_VALUE_BYTES):
    return random.Random(seed).randbytes(size // 2 + 1).hex()[:size]


def read_digests(connection, condition="true"):
    rows = connection.execute(f"SELECT id, body FROM documents WHERE {condition}")
    return {document_id: hashlib.md5(body.encode()).digest() for document_id, body in rows}


def assert_no_process_ended(cluster):
    assert [node["name"] for node in cluster.get_status()["nodes"] if not node["pid"]] == []


def test_largest_values_survive_loads_flushes_compactions_and_restarts(create_cluster, tmp_path):
    # Under ThreadSanitizer, handling these values takes the primary longer than the default lease.
    lease_settings = ["primary_lease_ms=5000"] if os.environ.get("SIDEDB_SANITIZER") == "thread" else []
    cluster = create_cluster(settings=["flush_interval_ms=500", "minimum_history_ms=500", *lease_settings])
    expected = {}

    def create_document(document_id):
        body = generate_text(len(expected) + 100 * document_id)
        expected[document_id] = hashlib.md5(body.encode()).digest()
        return body

    def check_documents():
        with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
            assert read_digests(primary, "id = 1") == {1: expected[1]}
            assert read_digests(primary) == expected
            assert read_digests(scan) == expected

    def is_flushed_and_compacted():
        names = ("memtable_bytes", "pending_compactions")
        return not any(node["metrics"].get(name, 1) for node in cluster.list_nodes("page_server") for name in names)

    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE documents (id int PRIMARY KEY, body text NOT NULL, revision int)")
        with connection.transaction():
            for document_id in (1, 2, 3):
                connection.execute("INSERT INTO documents VALUES (%s, %s)", [document_id, create_document(document_id)])
        wait_until(is_flushed_and_compacted, "the inserted rows are flushed")
        path = tmp_path / "documents.csv"
        path.write_text("id,body,revision\n" + "".join(f"{key},{create_document(key)},0\n" for key in (2, 3, 4)))
        assert run_load(cluster, "--table=documents", "--on-conflict=replace", path)["rows"] == 3
        path.unlink()
        connection.execute("UPDATE documents SET revision = 1 WHERE id IN (1, 3)")
    check_documents()
    wait_until(is_flushed_and_compacted, "the replaced rows are compacted")
    cluster.stop()
    cluster.start()
    check_documents()


OVERSIZED_QUERIES = {
    "computed value": (lambda: "SELECT repeat('ab', 2000000000)", "54000"),
    "query text": (lambda: "SELECT 1" + " " * (41 * MEBIBYTE), "54000"),
    "token count": (lambda: f"SELECT 1 IN ({'1,' * 1_100_000}1)", "54001"),
    "parentheses": (lambda: f"SELECT {'(' * 100_000}1{')' * 100_000}", "54001"),
    "operator chain": (lambda: "SELECT 1" + "+1" * 100_000, "54001"),
    "subqueries": (lambda: "SELECT " + "(SELECT " * 5000 + "1" + ")" * 5000, "54001"),
    "jsonb depth": (lambda: f"SELECT '{'[' * 1_000_000}'::jsonb", "54001"),
    "numeric digits": (lambda: "SELECT '1e999999999'::numeric", "22003"),
    "operators without white space": (lambda: "SELECT 1" + "+-" * 900_000 + "1", "54001"),
    "type name": (lambda: "SELECT ('numeric(' || repeat('1,', 900000) || '1)')::regtype", "54000"),
    "argument bytes": (
        lambda: f"SELECT ARRAY[{'x,' * 300}x] FROM (SELECT repeat('x', 1000000 + g) x FROM generate_series(1, 1) g) s",
        "53200",
    ),
    "window keys": (lambda: f"SELECT rank() OVER (PARTITION BY {', '.join(map(str, range(2000)))})", "54011"),
    "column count": (lambda: "SELECT " + "1," * 70_000 + "1", "54011"),
}


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize("limit", OVERSIZED_QUERIES)
def test_oversized_query_fails_and_keeps_the_session(cluster, endpoint, limit):
    build_query, sqlstate = OVERSIZED_QUERIES[limit]
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        with pytest.raises(psycopg.Error) as error:
            connection.execute(build_query())
        assert error.value.sqlstate == sqlstate, str(error.value)[:300]
        assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize("prefix", ["--\r", "/* /* */ ' */", r"E'a''\''", "E''\n'\\''", "$1$$'$$", "1e5$$'$$"])
def test_no_comment_or_string_hides_tokens_from_the_size_estimate(cluster, prefix):
    """The lexer's own check, which comes after it has allocated all tokens, has another message."""
    with cluster.connect_primary() as connection, pytest.raises(psycopg.Error, match="query exceeds the limit"):
        connection.execute(f"SELECT {prefix} {',1' * 1_100_000}")


@requires_own_allocator
def test_multiple_column_assignments_take_linear_memory(create_cluster):
    cluster = create_cluster()
    status_path = Path(f"/proc/{cluster.get_node('primary-1')['pid']}/status")

    def read_peak_bytes():
        return int(re.search(r"VmHWM:\s+(\d+)", status_path.read_text())[1]) << 10

    names = [f"c{index}" for index in range(1599)]
    assignment = f"({', '.join(names)}) = ({', '.join(f'excluded.{name}' for name in names)})"
    with cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE wide (id int PRIMARY KEY, {' int, '.join(names)} int)")
        initial_peak_bytes = read_peak_bytes()
        for value in (1, 2):
            connection.execute(f"INSERT INTO wide VALUES (1, {value}) ON CONFLICT (id) DO UPDATE SET {assignment}")
        assert connection.execute("SELECT c0 FROM wide").fetchall() == [(2,)]
        with pytest.raises(psycopg.errors.UndefinedTable):
            connection.execute("UPDATE missing SET (a, b, c) = (WITH w AS (" * 12 + "SELECT" + ") SELECT)" * 12)
    assert read_peak_bytes() - initial_peak_bytes < 400 * MEBIBYTE


def test_oversized_result_row_fails_and_keeps_the_session(create_cluster):
    cluster = create_cluster(settings=[f"{role}.memory_bytes={4096 * MEBIBYTE}" for role in ("primary", "scan_worker")])
    for connect in (cluster.connect_primary, cluster.connect_scan):
        with connect() as connection:
            with pytest.raises(psycopg.errors.ProgramLimitExceeded):
                connection.execute("SELECT " + "repeat('a', 16000000), " * 34 + "1")
            assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_oversized_message_ends_only_its_session(cluster, endpoint):
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        with pytest.raises(psycopg.OperationalError, match="the maximum is 134217728 bytes"):
            connection.execute("SELECT %b", [bytes(129 * MEBIBYTE)])
    assert_no_process_ended(cluster)


def test_oversized_keys_values_and_records_are_refused(cluster, tmp_path):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE notes (name text PRIMARY KEY, topic text, body text)")
        connection.execute("CREATE INDEX ON notes (topic)")
        long_key = "k" * (MAXIMUM_KEY_BYTES + 1)
        for row in [(long_key, "a", "a"), ("a", long_key, "a"), ("a", "a", "b" * (MAXIMUM_VALUE_BYTES + 1))]:
            with pytest.raises(psycopg.errors.ProgramLimitExceeded):
                connection.execute("INSERT INTO notes VALUES (%s, %s, %s)", row)
            (tmp_path / "notes.csv").write_text(f"name,topic,body\n{','.join(row)}\n")
            message = run_failing_load(cluster, "--table=notes", tmp_path / "notes.csv")
            assert "notes.csv" in message and len(message) < 2000, message[:2000]
        (tmp_path / "notes.csv").write_text('name,topic,body\na,b,"' + "c\n" * (33 * MEBIBYTE))
        assert "notes.csv" in run_failing_load(cluster, "--table=notes", tmp_path / "notes.csv")
        (tmp_path / "notes.csv").unlink()
        assert connection.execute("SELECT count(*) FROM notes").fetchone() == (0,)
    assert_no_process_ended(cluster)


def test_oversized_transaction_is_refused(cluster):
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE attachments (id int PRIMARY KEY, body text)")
        with pytest.raises(psycopg.errors.ProgramLimitExceeded), connection.transaction():
            for attachment_id in range(40):
                connection.execute("INSERT INTO attachments VALUES (%s, repeat('a', 16000000))", [attachment_id])
        assert connection.execute("SELECT count(*) FROM attachments").fetchone() == (0,)
    assert_no_process_ended(cluster)


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_two_thousand_connections(cluster, endpoint):
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with cluster.connect_primary() as connection:
        connection.execute(f"CREATE TABLE counters_{endpoint} (id int PRIMARY KEY)")
        connection.execute(f"INSERT INTO counters_{endpoint} VALUES (7)")
    with contextlib.ExitStack() as stack:
        connections = [stack.enter_context(getattr(cluster, f"connect_{endpoint}")()).pgconn for _ in range(2000)]
        for connection in connections:
            connection.send_query(f"SELECT id FROM counters_{endpoint}".encode())
        for connection in connections:
            result = connection.get_result()
            assert result.ntuples == 1 and result.get_value(0, 0) == b"7", result.error_message
            assert connection.get_result() is None
