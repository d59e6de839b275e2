"""A label identifies a load by all its bytes, its options and its tables."""

import gzip
import itertools
import json
import subprocess

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support.loading import read_rows, run_failing_load, run_load, write_csv

TABLE_NUMBERS = itertools.count()
# More than the 4 MiB that are hashed when a file is listed, and several splits.
ROW_COUNT = 250_000
CORRECTED_ID = 123_456


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


@pytest.fixture
def table(primary):
    name = f"rates_{next(TABLE_NUMBERS)}"
    primary.execute(f"CREATE TABLE {name} (id bigint PRIMARY KEY, price bigint)")
    return name


def encode_rates(file_format, corrected_price):
    """The result's size does not depend on corrected_price, which has 13 digits."""
    ids = range(ROW_COUNT)
    prices = [corrected_price if rate_id == CORRECTED_ID else 10**12 + rate_id for rate_id in ids]
    if file_format == "parquet":
        output = pa.BufferOutputStream()
        options = {"compression": "none", "write_statistics": False, "row_group_size": 50_000}
        pq.write_table(pa.table({"id": ids, "price": prices}), output, **options)
        return output.getvalue().to_pybytes()
    text = "id,price\n" + "".join(f"{rate_id},{price}\n" for rate_id, price in zip(ids, prices, strict=True))
    return gzip.compress(text.encode(), 0, mtime=0) if file_format == "gzip" else text.encode()


def load_from_source(cluster, table, source, contents):
    path = cluster.import_directory / table
    path.write_bytes(contents)
    arguments = {"file": [path], "workers": ["--on-workers", path], "pipe": ["-"]}[source]
    command = cluster.build_command("load", "--json", "--table", table, "--label", table, *arguments)
    result = subprocess.run(command, input=contents if source == "pipe" else b"", capture_output=True, check=False)
    if result.returncode == 0:
        return json.loads(result.stdout)["state"]
    assert result.returncode == 1, result.stderr
    return result.stderr.decode()


@pytest.mark.parametrize(
    ("file_format", "first_source"),
    [("csv", "file"), ("csv", "workers"), ("gzip", "pipe"), ("parquet", "workers")],
)
def test_every_byte_counts_wherever_the_input_is_read(cluster, primary, table, file_format, first_source):
    contents, corrected_contents = (encode_rates(file_format, price) for price in (2 * 10**12, 3 * 10**12))
    assert len(contents) == len(corrected_contents) > 4 << 20
    assert load_from_source(cluster, table, first_source, contents) == "published"
    for source in ("file", "workers", "pipe"):
        assert load_from_source(cluster, table, source, contents) == "already_published"
        assert "from different input" in load_from_source(cluster, table, source, corrected_contents)
    assert read_rows(primary, f"{table} WHERE id = {CORRECTED_ID}") == [(CORRECTED_ID, 2 * 10**12)]


def test_a_published_load_of_many_imported_files_can_run_again(cluster, table):
    """From 16 tasks on, a load selects its loaders differently."""
    directory = cluster.import_directory / table
    paths = [write_csv(directory / f"{index}.csv", [(index, 0)], ("id", "price")) for index in range(40)]
    arguments = ["--on-workers", "--label", table, "--table", table, *paths]
    assert run_load(cluster, *arguments)["state"] == "published"
    assert run_load(cluster, *arguments)["state"] == "already_published"
    write_csv(paths[-1], [(39, 1)], ("id", "price"))
    assert "from different input" in run_failing_load(cluster, *arguments)


@pytest.fixture
def load_arguments(cluster, table, tmp_path):
    """Those of a published load."""
    path = tmp_path / "rates.csv"
    path.write_text("id,price\n1,10\n2,20\n")
    arguments = ["--label", table, "--table", table, path]
    run_load(cluster, *arguments)
    return arguments


def test_options_count_if_they_can_change_the_rows(cluster, load_arguments):
    for option in ["--mode=delete", "--on-conflict=replace", "--null=10", "--columns=price,id", "--duplicates=last"]:
        assert "different options" in run_failing_load(cluster, option, *load_arguments)
    for option in ["--format=csv", "--delimiter=,", "--time-zone=UTC", "--resume-window=1"]:
        assert run_load(cluster, option, *load_arguments)["state"] == "already_published"


@pytest.mark.parametrize("statement", ["DROP TABLE {0}; CREATE TABLE {0} (id bigint, price bigint)", "TRUNCATE {0}"])
def test_an_emptied_table_is_another_table(cluster, primary, table, load_arguments, statement):
    primary.execute(statement.format(table))
    assert "recreated or truncated" in run_failing_load(cluster, *load_arguments)
    assert read_rows(primary, table) == []


def test_a_rewritten_and_renamed_table_is_the_same_table(cluster, primary, table, load_arguments):
    primary.execute(f"ALTER TABLE {table} ALTER price TYPE numeric; ALTER TABLE {table} RENAME TO {table}_new")
    result = run_load(cluster, "--label", table, "--table", f"public.{table}_new", load_arguments[-1])
    assert result["state"] == "already_published"


@pytest.mark.parametrize("duplicates", ["fail", "last"])
def test_the_order_of_files_counts_only_if_it_selects_duplicates(cluster, table, tmp_path, duplicates):
    paths = [tmp_path / "a.csv", tmp_path / "b.csv"]
    for index, path in enumerate(paths):
        path.write_text(f"id,price\n{index},0\n")
    arguments = ["--label", table, "--duplicates", duplicates, "--table", table]
    run_load(cluster, *arguments, *paths)
    result = cluster.run_command("load", *arguments, *reversed(paths), check=False)
    assert result.returncode == (1 if duplicates == "last" else 0)


def test_copy_under_a_published_label_must_send_the_same_data(cluster, primary, table):
    def copy_rows(data):
        with scan.cursor() as cursor:
            with cursor.copy(f"COPY {table} FROM STDIN") as copy:
                copy.write(data)
            return cursor.rowcount

    with cluster.connect_scan() as scan:
        scan.execute(f"SET sidedb.load_label = '{table}'")
        assert [copy_rows("1\t5\n"), copy_rows("1\t5\n")] == [1, 0]
        with pytest.raises(psycopg.errors.DuplicateObject, match="different input"):
            copy_rows("1\t6\n")
        scan.execute("SET sidedb.load_mode = delete")
        with pytest.raises(psycopg.errors.DuplicateObject, match="different options"):
            copy_rows("1\t5\n")
    assert read_rows(primary, table) == [(1, 5)]


def test_a_label_that_another_role_has_published_fails_the_load(cluster, primary, table, tmp_path):
    primary.execute(f"CREATE ROLE {table}_role; CREATE TABLE {table}_other (id int PRIMARY KEY, price int)")
    primary.execute(f"GRANT INSERT ON {table}_other TO {table}_role")
    data = "1\t5\n"
    with cluster.connect_scan() as scan:
        scan.execute(f"SET sidedb.load_label = '{table}'; SET ROLE {table}_role")
        with scan.cursor().copy(f"COPY {table}_other FROM STDIN") as copy:
            copy.write(data)
        scan.execute("RESET ROLE")
        with (
            pytest.raises(psycopg.errors.DuplicateObject, match="into other tables"),
            scan.cursor().copy(f"COPY {table} FROM STDIN") as copy,
        ):
            copy.write(data)
    (tmp_path / "a.tsv").write_text(data)
    arguments = ["--label", table, "--table", table, "--no-header", tmp_path / "a.tsv"]
    assert "into other tables" in run_failing_load(cluster, *arguments)


def test_copies_of_an_imported_file_must_agree_in_every_byte(create_cluster):
    cluster = create_cluster("--loaders=2", "--scan-workers=1")
    cluster.stop()
    configuration = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(configuration.replace("[ 'import' ]", "[ 'other' ]", 1))
    paths = [cluster.import_directory / "rates.csv", cluster.directory / "other/rates.csv"]
    paths[1].parent.mkdir()
    cluster.start()
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE rates (id bigint PRIMARY KEY, price bigint)")
    arguments = ["--table=rates", "--on-workers", "rates.csv"]
    for path, price in zip(paths, (2 * 10**12, 3 * 10**12), strict=True):
        path.write_bytes(encode_rates("csv", price))
    assert "different versions of rates.csv" in run_failing_load(cluster, *arguments)
    paths[1].write_bytes(paths[0].read_bytes())
    assert run_load(cluster, *arguments)["rows"] == ROW_COUNT
