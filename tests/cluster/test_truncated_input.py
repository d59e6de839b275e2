"""A load refuses an input that may end inside its last field, and leaves the table unchanged."""

import gzip
import subprocess

import pytest
from support.loading import read_rows

INITIAL_ROWS = [(1, 1000), (2, 2000), (25, 3000)]
TRUNCATED_CSV = b"id,cents\n1,1000\n2,20"


@pytest.fixture
def table(administrator):
    administrator.execute("DROP TABLE IF EXISTS prices; CREATE TABLE prices (id int PRIMARY KEY, cents int)")
    administrator.execute(f"INSERT INTO prices VALUES {', '.join(map(str, INITIAL_ROWS))}")
    return "prices"


def load_contents(cluster, table, source, contents, *options):
    path = cluster.import_directory / "prices.csv"
    path.write_bytes(contents)
    arguments = {"file": [path], "pipe": ["-"], "loaders": ["--on-workers", path]}[source]
    command = cluster.build_command("load", f"--table={table}", *options, *arguments)
    return subprocess.run(command, input=contents, capture_output=True, timeout=300, check=False)


@pytest.mark.parametrize(
    ("source", "contents", "options"),
    [
        ("file", TRUNCATED_CSV, ["--mode=replace-table"]),
        ("file", gzip.compress(TRUNCATED_CSV), ["--mode=replace-table"]),
        ("file", b"id\tcents\n2\t20", ["--mode=replace-table", "--format=text"]),
        ("file", TRUNCATED_CSV, ["--mode=update"]),
        ("file", b"id\n2", ["--mode=delete"]),
        ("loaders", TRUNCATED_CSV, ["--on-conflict=replace"]),
        ("loaders", TRUNCATED_CSV.decode().encode("utf-16"), ["--mode=replace-table"]),
        ("pipe", TRUNCATED_CSV, ["--on-conflict=replace", "--expect-rows=2"]),
        ("pipe", b"id,cents\n3,30", []),
    ],
    ids=["file", "gzip", "text", "update", "delete", "loaders", "loaders_utf_16", "pipe", "pipe_insert"],
)
def test_truncated_last_field_is_not_stored(cluster, administrator, table, source, contents, options):
    result = load_contents(cluster, table, source, contents, *options)
    assert result.returncode == 1 and b"ends without a line terminator" in result.stderr, result.stderr
    assert read_rows(administrator, table) == INITIAL_ROWS


@pytest.mark.parametrize(
    ("source", "contents", "options"),
    [
        ("file", b"id,cents\r\n30,7", []),
        ("file", b"id,cents\n30,7", ["--on-conflict=replace", "--expect-rows=1"]),
        ("file", b"id,cents\r30,7\r", ["--on-conflict=replace"]),
        ("pipe", b"id,cents\n30,7\n\\.", ["--on-conflict=replace"]),
        ("pipe", b'{"id": 30, "cents": 7}', ["--on-conflict=replace", "--format=jsonl"]),
    ],
    ids=["new_rows", "expected_rows", "carriage_returns", "end_marker", "json"],
)
def test_complete_input_needs_no_last_newline(cluster, administrator, table, source, contents, options):
    result = load_contents(cluster, table, source, contents, *options)
    assert result.returncode == 0, result.stderr
    assert read_rows(administrator, table) == [*INITIAL_ROWS, (30, 7)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a valid file without a last newline has the same bytes")
def test_truncated_last_field_of_a_new_row_is_not_stored(cluster, administrator, table):
    load_contents(cluster, table, "file", b"id,cents\n3,30")
    assert read_rows(administrator, table) == INITIAL_ROWS
