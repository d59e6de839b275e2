"""`sidedb export` writes a snapshot or its changes exactly, or refuses."""

import datetime
import decimal
import json
import uuid

import pyarrow.parquet
import pytest
from support.loading import read_rows, run_load
from support.object_storage import BUCKET, make_s3_variables, run_s3_server

FORMATS = ["parquet", "csv"]
# The values of each type, as SQL literals.
VALUES = {
    "boolean": ["true", "false"],
    "smallint": ["-32768", "32767"],
    "integer": ["-2147483648", "7"],
    "bigint": ["-9223372036854775808", "9223372036854775807"],
    "real": ["1.1", "NaN", "-Infinity"],
    "double precision": ["-0.1", "1e308", "NaN"],
    "numeric(12,2)": ["-1.50", "9999999999.99"],
    "numeric(38,4)": ["-" + "9" * 34 + ".9999", "0.0001", "0"],
    "numeric": ["-1200", "NaN", "0.00012", "0", "1e50"],
    "text": ["", 'a,"b"\r\n\\.', "\\N", "ü"],
    "char(4)": ["a", ""],
    "bytea": ["\\x00ff0001", "\\x"],
    "uuid": ["00112233-4455-6677-8899-aabbccddeeff"],
    "date": ["0044-03-15 BC", "2024-02-29", "infinity", "-infinity"],
    "time": ["00:00:00", "23:59:59.999999"],
    "timestamp": ["1969-12-31 23:59:59.999999", "infinity", "-infinity"],
    "timestamptz": ["2024-01-01 00:00:00+09"],
    "interval": ["1 year -2 days 00:00:01.5"],
    "jsonb": ['{"a": [1, "b"]}', "null", '"text"'],
    "integer[]": ["{1,NULL}", "{}"],
    "text[]": ['{"a,b",""}'],
}
KEY_TYPES = [name for name in VALUES if name not in ("interval", "jsonb") and not name.endswith("[]")]


@pytest.fixture
def table(tmp_path):
    return tmp_path.name.lower()


def export(cluster, directory, *arguments):
    """Returns the manifest, after checking it against the directory and the command's output."""
    output = json.loads(cluster.run_command("export", "--json", f"--to=file://{directory}", *arguments).stdout)
    manifest = json.loads((directory / "_manifest.json").read_text())
    assert output == {"rows": manifest["rows"], "lsn": manifest["lsn"], "files": [f["name"] for f in manifest["files"]]}
    assert sorted(path.name for path in directory.iterdir()) == sorted(["_manifest.json", *output["files"]])
    return manifest


def fail_export(cluster, directory, *arguments):
    result = cluster.run_command("export", f"--to=file://{directory}", *arguments, check=False)
    assert result.returncode == 1, result.stdout + result.stderr
    return result.stderr


def read_parquet_rows(directory):
    return [tuple(row.values()) for row in pyarrow.parquet.read_table(directory).to_pylist()]


def copy_csv_files(connection, table, directory):
    for path in directory.glob("*.csv"):
        with connection.cursor().copy(f"COPY {table} FROM STDIN (FORMAT csv, HEADER match)") as copy:
            copy.write(path.read_bytes())


def read_row_texts(connection, table):
    return sorted(text for (text,) in connection.execute(f"SELECT t::text FROM {table} t"))


@pytest.mark.parametrize("source", ["table", "query"])
@pytest.mark.parametrize("file_format", FORMATS)
def test_all_types_are_read_back_exactly(cluster, administrator, postgres, table, tmp_path, file_format, source):
    columns = ", ".join(f"c{i} {name}" for i, name in enumerate(VALUES))
    administrator.execute(f"CREATE TABLE {table} ({columns}); CREATE TABLE {table}_copy ({columns})")
    for i in range(6):
        row = [values[i] if i < len(values) else None for values in VALUES.values()]
        administrator.execute(f"INSERT INTO {table} VALUES ({', '.join(['%s'] * len(row))})", row)
    argument = f"--table={table}" if source == "table" else f"--query=SELECT * FROM {table}"
    assert export(cluster, tmp_path, argument, f"--format={file_format}")["rows"] == 6
    run_load(cluster, "--table", f"{table}_copy", tmp_path)
    assert read_row_texts(administrator, f"{table}_copy") == read_row_texts(administrator, table)
    if file_format == "csv":
        with postgres.connect(options="-c TimeZone=UTC") as other:
            other.execute(f"CREATE TABLE {table} ({columns})")
            copy_csv_files(other, table, tmp_path)
            assert read_row_texts(other, table) == read_row_texts(administrator, table)


def test_another_reader_gets_typed_values(cluster, tmp_path):
    query = (
        "SELECT i, i % 3 = 0 AS flag, nullif(i, 5)::numeric(9,2) AS price, (-i)::numeric(30,1) AS wide, "
        "date '2024-01-01' + i % 9 AS day, timestamptz '2024-01-01 00:00+00' AS at, time '01:02' AS hour, "
        f"'{uuid.UUID(int=1)}'::uuid AS token, 'pg_class'::regclass AS name "
        "FROM generate_series(1, 140000) i ORDER BY i"
    )
    export(cluster, tmp_path, "--query", query)
    constants = (datetime.datetime(2024, 1, 1, tzinfo=datetime.UTC), datetime.time(1, 2), uuid.UUID(int=1), "pg_class")
    days = [datetime.date(2024, 1, 1 + i) for i in range(9)]
    assert read_parquet_rows(tmp_path) == [
        (i, i % 3 == 0, None if i == 5 else decimal.Decimal(i), decimal.Decimal(-i), days[i % 9], *constants)
        for i in range(1, 140_001)
    ]
    assert (
        pyarrow.parquet.read_table(tmp_path, filters=[("i", ">", 139_998)], page_checksum_verification=True).num_rows
        == 2
    )


def test_refusals_leave_no_manifest_and_no_hold(cluster, administrator, table, tmp_path):
    administrator.execute(
        f"CREATE TABLE {table} (id int PRIMARY KEY, price numeric(5,2)); CREATE TABLE {table}_log (a int)"
    )
    administrator.execute(f"INSERT INTO {table} VALUES (1, 'NaN')")
    holds = cluster.run_command("holds list", "--json").stdout
    for arguments, expected_error in [
        (["--table", table], '"price" has the value NaN'),
        (["--table=missing"], "does not exist"),
        (["--table", table, "--since=1"], "No hold keeps"),
        (["--table", f"{table}_log", "--since=1"], "needs a primary key"),
        ([f"--query=DELETE FROM {table}"], "read-only"),
        (["--query=SELECT 1; SELECT 2"], "exactly one query"),
        (["--query=SELECT 1 AS a, 2 AS a"], 'two columns named "a"'),
        (["--query=SELECT $1::int"], "parameters"),
        (["--query=SELECT"], "at least one column"),
        (["--query=SELECT 1 / (i - 9) FROM generate_series(1, 9) i"], "division by zero"),
        ([], "--table or --query"),
    ]:
        assert expected_error in fail_export(cluster, tmp_path, *arguments)
    assert not any(tmp_path.iterdir())
    assert json.loads(cluster.run_command("holds list", "--json").stdout)["holds"] == json.loads(holds)["holds"]


def test_a_directory_holds_one_export(cluster, administrator, table, tmp_path):
    administrator.execute(f"CREATE TABLE {table} (id int)")
    (tmp_path / "notes.csv").write_text("keep")
    assert "is not empty" in fail_export(cluster, tmp_path, "--table", table)
    (tmp_path / "notes.csv").rename(tmp_path / "sidedb-1-00000-attempt0-00000.parquet")
    assert export(cluster, tmp_path, "--table", table)["columns"] == [{"name": "id", "type": "integer"}]
    assert read_parquet_rows(tmp_path) == []
    assert "complete export already" in fail_export(cluster, tmp_path, "--table", table)


def test_an_export_to_s3_can_be_loaded(create_cluster, tmp_path, monkeypatch):
    with run_s3_server(tmp_path) as port:
        for name, value in make_s3_variables(port).items():
            monkeypatch.setenv(name, value)
        cluster = create_cluster()
        with cluster.connect_primary() as primary:
            primary.execute(
                "CREATE TABLE a (id int PRIMARY KEY); INSERT INTO a VALUES (1), (2); CREATE TABLE b (id int)"
            )
            cluster.run_command("export", "--table=a", f"--to=s3://{BUCKET}/day 1")
            run_load(cluster, "--table=b", f"s3://{BUCKET}/day 1/")
            assert read_rows(primary, "b") == [(1,), (2,)]
