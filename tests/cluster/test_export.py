"""`sidedb export` writes a snapshot or its changes exactly, or refuses."""

import concurrent.futures
import datetime
import decimal
import json
import random
import signal
import threading
import uuid

import psycopg
import pyarrow.parquet
import pytest
from support.cluster import wait_until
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
    administrator.execute(f"CREATE MATERIALIZED VIEW {table}_view AS TABLE {table} WITH NO DATA")
    holds = cluster.run_command("holds list", "--json").stdout
    for arguments, expected_error in [
        (["--table", table], '"price" has the value NaN'),
        (["--table=missing"], "does not exist"),
        (["--table", f"{table}_view"], "has not been populated"),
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


def test_deleted_keys_of_all_types_are_decoded(cluster, administrator, table, tmp_path):
    names = [f"c{i}" for i in range(len(KEY_TYPES))]
    columns = ", ".join(map(" ".join, zip(names, KEY_TYPES, strict=True)))
    administrator.execute(f"CREATE TABLE {table} ({columns}, PRIMARY KEY ({', '.join(names)}))")
    administrator.execute(f"CREATE TABLE {table}_copy ({columns}, _deleted boolean)")
    for i in range(5):
        row = [VALUES[name][i % len(VALUES[name])] for name in KEY_TYPES]
        administrator.execute(f"INSERT INTO {table} VALUES ({', '.join(['%s'] * len(row))})", row)
    expected_texts = [text[:-1] + ",t)" for text in read_row_texts(administrator, table)]
    lsn = export(cluster, tmp_path / "full", "--table", table)["lsn"]
    administrator.execute(f"DELETE FROM {table}")
    export(cluster, tmp_path / "changes", "--table", table, f"--since={lsn}")
    run_load(cluster, "--table", f"{table}_copy", tmp_path / "changes")
    assert read_row_texts(administrator, f"{table}_copy") == expected_texts


@pytest.mark.parametrize(
    ("statement", "expected"),
    [
        ("TRUNCATE {}", "truncated or rewritten"),
        ("ALTER TABLE {} ADD b int DEFAULT 1", 'new values in column "b"'),
        ("ALTER TABLE {} DROP a, ADD a int", 'new values in column "a"'),
        ("ALTER TABLE {} ALTER a TYPE text USING a + 1", "rewritten"),
        ("ALTER TABLE {} ADD _deleted boolean", "two columns"),
        ("ALTER TABLE {0} ADD b int; UPDATE {0} SET b = 5 WHERE id = 2", [(2, 2, 5, False)]),
        ("CREATE INDEX ON {} (a)", []),
        ("UPDATE {} SET id = 3 WHERE id = 1", [(1, None, True), (3, 1, False)]),
    ],
)
def test_changes_across_ddl_are_complete_or_refused(cluster, administrator, table, tmp_path, statement, expected):
    administrator.execute(
        f"CREATE TABLE {table} (id int PRIMARY KEY, a int); INSERT INTO {table} VALUES (1, 1), (2, 2)"
    )
    arguments = ["--table", table, "--since", export(cluster, tmp_path / "full", "--table", table)["lsn"]]
    administrator.execute(statement.format(table))
    if isinstance(expected, str):
        assert expected in fail_export(cluster, tmp_path / "changes", *arguments)
    else:
        export(cluster, tmp_path / "changes", *arguments)
        assert read_parquet_rows(tmp_path / "changes") == expected


def write_until_stopped(cluster, row_count, stop_event):
    generator = random.Random(1)
    while not stop_event.is_set():
        try:
            with cluster.connect_primary() as primary:
                while not stop_event.is_set():
                    primary.execute("DELETE FROM items WHERE id = %s", [generator.randrange(row_count)])
                    primary.execute(
                        "INSERT INTO items VALUES (%s, -1) ON CONFLICT (id) DO UPDATE SET amount = items.amount - 1",
                        [generator.randrange(row_count)],
                    )
        except psycopg.Error:
            stop_event.wait(0.1)


def test_exports_under_faults_rebuild_the_table_in_postgresql(create_cluster, postgres, tmp_path):
    cluster = create_cluster()
    row_count = 600_000
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE items (id int PRIMARY KEY, amount int)")

    def load_items(ids, amount, *options):
        path = tmp_path / "items.csv"
        path.write_text(
            "id\n" + "".join(f"{i}\n" for i in ids)
            if amount is None
            else "id,amount\n" + "".join(f"{i},{amount}\n" for i in ids)
        )
        run_load(cluster, "--table=items", *options, path)

    def apply_export(other, since_lsn):
        directory = tmp_path / f"since-{since_lsn}"
        manifest = export(
            cluster, directory, "--table=items", "--format=csv", *([f"--since={since_lsn}"] * bool(since_lsn))
        )
        copy_csv_files(other, "changes" if since_lsn else "items", directory)
        other.execute("DELETE FROM items USING changes WHERE items.id = changes.id")
        other.execute("INSERT INTO items SELECT id, amount FROM changes WHERE NOT _deleted; TRUNCATE changes")
        query = "SELECT count(*), sum(id), sum(id::bigint * amount), sum(amount) FROM items"
        with cluster.connect_scan() as scan:
            scan.execute(f"SET sidedb.snapshot_lsn = {manifest['lsn']}")
            assert other.execute(query).fetchone() == scan.execute(query).fetchone()
        return manifest

    load_items(range(row_count), 1)
    stop_event = threading.Event()
    with postgres.connect() as other, concurrent.futures.ThreadPoolExecutor() as pool:
        other.execute("CREATE TABLE items (id int, amount int); CREATE TABLE changes (LIKE items, _deleted boolean)")
        writer = pool.submit(write_until_stopped, cluster, row_count, stop_event)
        try:
            manifest = apply_export(other, 0)
            assert len(manifest["files"]) > 1
            for role, ids, amount, options in [
                ("scan_worker", range(0, row_count, 70), 2, ["--on-conflict=replace"]),
                ("page_server", range(0, row_count, 110), None, ["--mode=delete"]),
                ("primary", range(0, row_count, 130), 3, ["--mode=update"]),
                ("log_node", range(0, row_count, 170), 4, ["--on-conflict=keep-newer", f"--since={manifest['lsn']}"]),
                ("page_server", range(5, row_count + 100, 3), 5, ["--mode=replace-table"]),
            ]:
                load_items(ids, amount, *options)
                name = cluster.list_nodes(role)[0]["name"]
                cluster.kill_node(name)
                manifest = apply_export(other, manifest["lsn"])
                assert manifest["rows"] < row_count / 4 or amount == 5
                cluster.start_node(name)
                wait_until(lambda: all(node["state"] == "up" for node in cluster.get_status()["nodes"]), "nodes are up")
        finally:
            stop_event.set()
        writer.result()
        worker_name = cluster.list_nodes("scan_worker")[0]["name"]
        cluster.signal_node(worker_name, signal.SIGSTOP)
        try:
            export(cluster, tmp_path / "paused", "--table=items")
        finally:
            cluster.signal_node(worker_name, signal.SIGCONT)
        apply_export(other, manifest["lsn"])
        assert sorted(other.execute("SELECT * FROM items")) == read_parquet_rows(tmp_path / "paused")


@pytest.mark.parametrize("source", ["table", "query"])
def test_the_manifest_names_an_enum_type(cluster, administrator, table, tmp_path, source):
    administrator.execute(
        f"""CREATE TYPE {source}_mood AS ENUM ('calm'); CREATE SCHEMA {source}_types;
            CREATE TYPE {source}_types."Size" AS ENUM ('small');
            CREATE TABLE {table} (mood {source}_mood, sizes {source}_types."Size"[]);
            INSERT INTO {table} VALUES ('calm', '{{small}}')"""
    )
    argument = f"--table={table}" if source == "table" else f"--query=SELECT * FROM {table}"
    assert export(cluster, tmp_path, argument)["columns"] == [
        {"name": "mood", "type": f"{source}_mood"},
        {"name": "sizes", "type": f'{source}_types."Size"[]'},
    ]
    assert read_parquet_rows(tmp_path) == [("calm", "{small}")]
