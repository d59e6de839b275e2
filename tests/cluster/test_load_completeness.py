"""The input of a failed extract is refused, by `sidedb load` and by COPY on the scan endpoint."""

import gzip
import itertools
import subprocess

import psycopg
import pytest
from support.loading import read_rows, run_failing_load, run_load, write_csv

TABLE_NUMBERS = itertools.count()
INITIAL_ROWS = [(1,), (2,), (3,)]
BINARY_ROW_WITHOUT_TRAILER = b"PGCOPY\n\xff\r\n\0" + bytes(8) + b"\0\1\0\0\0\4\0\0\0\7"


@pytest.fixture
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


def create_table(primary):
    name = f"extracted_rates_{next(TABLE_NUMBERS)}"
    primary.execute(f"CREATE TABLE {name} (id int PRIMARY KEY); INSERT INTO {name} VALUES (1), (2), (3)")
    return name


@pytest.fixture
def table(primary):
    return create_table(primary)


def replace_from_pipe(cluster, table, contents, *arguments):
    command = cluster.build_command("load", "--table", table, "--mode=replace-table", *arguments, "-")
    return subprocess.run(command, input=contents, capture_output=True, timeout=300, check=False)


def replace_by_copy(scan, table, contents, options="FORMAT csv, HEADER"):
    scan.execute("SET sidedb.load_mode = 'replace-table'; SET default_transaction_read_only = off")
    with scan.cursor().copy(f"COPY {table} FROM STDIN ({options})") as copy:
        copy.write(contents)


@pytest.mark.parametrize(
    ("contents", "arguments", "expected_error"),
    [
        (b"id\n", [], b"has no rows"),
        (b"", ["--no-header"], b"has no rows"),
        (b"\n\n", ["--format=jsonl", "--columns=id"], b"has no rows"),
        (b"id\n10\n2", [], b"without a line terminator"),
        (gzip.compress(b"id\n10\n2"), [], b"without a line terminator"),
        ("id\n10\n2".encode("utf-16"), [], b"without a line terminator"),
        (b'{"id": 1}', ["--format=jsonl"], b"without a line terminator"),
        (b"id\n10\n", ["--expect-rows=2"], b"has 1 rows, but 2 are expected"),
    ],
    ids=["header", "no_bytes", "blank_lines", "partial_line", "gzip", "utf_16", "json", "whole_lines"],
)
def test_replace_table_refuses_an_incomplete_pipe(cluster, primary, table, contents, arguments, expected_error):
    result = replace_from_pipe(cluster, table, contents, "--label", table, *arguments)
    assert result.returncode == 1 and expected_error in result.stderr
    assert read_rows(primary, table) == INITIAL_ROWS
    assert replace_from_pipe(cluster, table, b"id\r\n10\r\n20\r\n", "--label", table).returncode == 0
    assert read_rows(primary, table) == [(10,), (20,)]


def test_replace_table_refuses_an_empty_pipe_beside_a_file(cluster, primary, table, tmp_path):
    path = tmp_path / "a.csv"
    path.write_text("id\n7\n")
    assert b"standard input has no rows" in replace_from_pipe(cluster, table, b"id\n", path).stderr
    assert replace_from_pipe(cluster, table, b"id\n", "--allow-empty", path).returncode == 0
    assert read_rows(primary, table) == [(7,)]


def test_replace_table_empties_one_of_its_tables_only_with_allow_empty(cluster, primary, table, tmp_path):
    other_table = create_table(primary)
    arguments = [
        "--mode=replace-table",
        f"--input={other_table}={write_csv(tmp_path / 'a.csv', [[7]], ['id'])}",
        f"--input={table}={write_csv(tmp_path / 'b.csv', [], ['id'])}",
    ]
    assert f'table "{table}" has no rows' in run_failing_load(cluster, *arguments)
    assert read_rows(primary, table) == read_rows(primary, other_table) == INITIAL_ROWS
    run_load(cluster, *arguments, "--allow-empty")
    assert (read_rows(primary, table), read_rows(primary, other_table)) == ([], [(7,)])


def test_expect_rows_counts_the_records_of_all_files(cluster, primary, table, tmp_path):
    paths = [write_csv(tmp_path / f"{key}.csv", [[key], [9]], ["id"]) for key in (7, 8)]
    arguments = [cluster, "--table", table, "--duplicates=last", *paths]
    for row_count in (0, 3, 5):
        assert f"has 4 rows, but {row_count} are" in run_failing_load(*arguments, f"--expect-rows={row_count}")
    for value in ("", "-1", "4.5"):
        assert "--expect-rows" in run_failing_load(*arguments, "--expect-rows", value)
    assert read_rows(primary, table) == INITIAL_ROWS
    assert run_load(*arguments, "--expect-rows=4")["rows"] == 3


def test_copy_refuses_incomplete_data_in_replace_table(cluster, primary, table):
    with cluster.connect_scan() as scan:
        with pytest.raises(psycopg.errors.CardinalityViolation, match="sidedb.load_allow_empty"):
            replace_by_copy(scan, table, "id\n")
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match="without a line terminator"):
            replace_by_copy(scan, table, "id\n10\n2")
        with pytest.raises(psycopg.errors.BadCopyFileFormat, match="binary trailer"):
            replace_by_copy(scan, table, BINARY_ROW_WITHOUT_TRAILER, "FORMAT binary")
        scan.execute("SET sidedb.load_expect_rows = 2")
        with pytest.raises(psycopg.errors.CardinalityViolation, match="has 1 rows, but 2 are expected"):
            replace_by_copy(scan, table, "id\n10\n")
        assert read_rows(primary, table) == INITIAL_ROWS
        replace_by_copy(scan, table, "id\n10\n20\n")
        assert read_rows(primary, table) == [(10,), (20,)]
        scan.execute("RESET sidedb.load_expect_rows; SET sidedb.load_allow_empty = on")
        replace_by_copy(scan, table, "id\n")
        assert read_rows(primary, table) == []
