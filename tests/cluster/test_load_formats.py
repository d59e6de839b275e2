"""The formats, encodings and locations from which `sidedb load` reads."""

import datetime
import gzip
import itertools
import json
import os
import subprocess
from decimal import Decimal

import pytest
from support.loading import (
    ITEM_COLUMNS,
    create_items_table,
    generate_items,
    read_rows,
    run_failing_load,
    run_load,
    start_load,
    wait_for_load,
    write_csv,
)
from support.parquet import write_parquet

CLEAN_CSV = 'id,port_name,price,day\n1,"Zürich, ""HB""",1.50,2024-02-01\n2,,-3.00,2024-12-13\n'
CLEAN_ROWS = [
    (1, 'Zürich, "HB"', Decimal("1.50"), datetime.date(2024, 2, 1)),
    (2, None, Decimal("-3.00"), datetime.date(2024, 12, 13)),
]
CLEAN_JSON = (
    '{"id": 1, "price": 1.50, "Port Name": "Z\\u00fcrich, \\"HB\\"", "day": "2024-02-01"}\n\n'
    '{"day": "2024-12-13", "id": "2", "price": -3.00}'
)
HEADER, RECORDS = CLEAN_CSV.split("\n", 1)
SEMICOLONS = CLEAN_CSV.replace(",", ";").replace("; ", ", ")
DAY_FIRST = CLEAN_CSV.replace("2024-02-01", "1/2/2024").replace("2024-12-13", "13/12/2024")
GZIP_CSV = gzip.compress(CLEAN_CSV.encode(), compresslevel=0, mtime=0)
TABLE_NUMBERS = itertools.count()


def compress_with_zstd(content):
    return subprocess.run(["zstd", "--stdout"], input=content, stdout=subprocess.PIPE, check=True).stdout


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


@pytest.fixture
def ports(primary):
    table = f"ports_{next(TABLE_NUMBERS)}"
    primary.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, port_name text, price numeric, day date)")
    return table


def write_file(path, contents):
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_bytes(contents if isinstance(contents, bytes) else contents.encode())
    return path


# By file name: the contents, and the option without which the load fails.
VARIANTS = {
    "byte_order_mark.csv": ("\ufeff" + CLEAN_CSV, []),
    "utf16.csv": (CLEAN_CSV.encode("utf-16"), []),
    "utf16_without_mark.csv": (CLEAN_CSV.encode("utf-16-be"), ["--encoding", "utf-16be"]),
    "windows.csv": (CLEAN_CSV.encode("cp1252"), ["--encoding", "WIN1252"]),
    "crlf.csv": (CLEAN_CSV.replace("\n", "\r\n") + "\x1a", []),
    "cr.csv": (CLEAN_CSV.replace("\n", "\r"), []),
    "no_final_newline.csv": (CLEAN_CSV.strip(), []),
    "blank_lines.csv": ("\n" + CLEAN_CSV.replace("\n", "\n\n \n"), []),
    "empty_records.csv": (CLEAN_CSV.replace("\n", "\n,,,\n"), ["--skip-empty-records"]),
    "inner_quotes.csv": (CLEAN_CSV.replace('"Zürich,', 'Zürich",'), ["--loose-quotes"]),
    "empty_column.csv": (CLEAN_CSV.replace("\n", ",\n"), []),
    "header_spelling.csv": (" ID , Port Name,PRICE,Day\n" + RECORDS, []),
    "spaces.csv": (SEMICOLONS.replace(";", ", "), ["--trim"]),
    "spaces_except_before_quotes.csv": (SEMICOLONS.replace(';"', ',"').replace(";", ", "), ["--trim"]),
    "extra_column.csv": (CLEAN_CSV.replace("\n", ",extra\n"), ["--ignore-column", "extra"]),
    "index_column.csv": ("," + CLEAN_CSV.strip().replace("\n", "\n0,"), ["--ignore-column", ""]),
    "no_header.csv": (RECORDS, ["--no-header"]),
    "title.csv": ("Ports of 2024\n\n" + CLEAN_CSV, ["--skip-lines", "1"]),
    "semicolons.csv": (SEMICOLONS, ["--delimiter", ";"]),
    "tabs.csv": (SEMICOLONS.replace(";", "\t"), ["--delimiter", r"\t"]),
    "tabs.tsv": (SEMICOLONS.replace(";", "\t"), []),
    "decimal_comma.csv": (CLEAN_CSV.replace("1.50", '"1,50"').replace("-3.00", '"-3,00"'), ["--decimal-comma"]),
    "day_first.csv": (DAY_FIRST, ["--date-format", "%d/%m/%Y"]),
    "month_first.csv": (CLEAN_CSV.replace("2024-02-01", "02/01/2024"), ["--date-format", "%m/%d/%Y"]),
    "month_name.csv": (CLEAN_CSV.replace("2024-02-01", "1 Feb 2024"), []),
    "members.csv.gz": (gzip.compress(f"{HEADER}\n".encode()) + gzip.compress(RECORDS.encode()), []),
    "utf16.csv.zst": (compress_with_zstd(CLEAN_CSV.encode("utf-16")), []),
    "a.jsonl": (CLEAN_JSON, []),
    "a.ndjson.gz": (gzip.compress(CLEAN_JSON.encode()), []),
    "json.txt": (CLEAN_JSON, ["--format", "jsonl"]),
}


@pytest.mark.parametrize("name", VARIANTS)
def test_a_variant_gives_the_same_rows_or_names_its_option(cluster, primary, ports, tmp_path, name):
    contents, option = VARIANTS[name]
    path = write_file(tmp_path / name, contents)
    if option:
        assert option[0] in run_failing_load(cluster, "--table", ports, path)
    run_load(cluster, "--table", ports, *option, path)
    assert str(read_rows(primary, ports)) == str(CLEAN_ROWS)


INVALID_FILES = {
    "truncated.csv.gz": (GZIP_CSV[: GZIP_CSV.index(b"2,,")], [], "truncated"),
    "corrupt.csv.gz": (GZIP_CSV.replace(b"1.50", b"9.50"), [], "invalid gzip data"),
    "truncated.csv.zst": (compress_with_zstd(CLEAN_CSV.encode())[:-1], [], "truncated"),
    "truncated.parquet": (b"PAR1" + bytes(100), [], "invalid Parquet data"),
    "odd_utf16.csv": (CLEAN_CSV.encode("utf-16")[:-1], [], "line 3"),
    "other_order.csv": (DAY_FIRST, ["--date-format", "%m/%d/%Y"], 'line 3: column "day", value "13/12/2024"'),
    "short_year.csv": ("id,day\n1,01/02/24", ["--date-format", "%d/%m/%Y"], "does not match"),
    "no_such_day.csv": ("id,day\n1,30/02/2024", ["--date-format", "%d/%m/%Y"], "out of range"),
    "thousands.csv": ("id,price\n1,1.234", ["--decimal-comma"], "cannot have a point"),
    "null_word.csv": ("id,price\n1,N/A", [], "--null"),
    "quoted_null.csv": ('id,price\n1,""', [], "--force-null"),
    "fraction.jsonl": ('{"id": 1}\n{"id": 2.5}', [], 'line 2: column "id", value "2.5"'),
    "two_objects.jsonl": ('{"id": 1}\n{"id": 2}{"id": 3}', [], "line 2: the line is not one JSON object"),
    "bare_word.jsonl": ('{"id": 1, "port_name": nul}', [], "line 1: the line is not one JSON object"),
    "array.json": ('[{"id": 1}]', [], "not one JSON object"),
    "repeated_key.jsonl": ('{"id": 1, "id": 2}', [], 'key "id" occurs twice'),
    "nul.jsonl": ('{"id": 1, "port_name": "\\u0000"}', [], 'column "port_name"'),
    "inch_marks.csv": ('id,port_name\n1,a\n2,5" pipe\n3,b\n4,7" pipe\n', [], "line 3: stray quote"),
    "backslash_quote.csv": ('id,port_name\n1,"say \\"hi\\" now"\n', [], "line 2: stray quote"),
    "after_quote.csv": ('id,port_name\n1,"a"b\n', ["--trim"], "line 2: stray quote"),
    "header_quote.csv": ('id,port"_"name\n', [], "line 1: stray quote"),
    "empty_key.csv": ("id\n1\n\n2\n", [], 'line 3: column "id", value NULL'),
    "wide_header.csv": ("id" + "," * 20_000, [], "line 1: the record has more than 16384 fields"),
    "wide_record.csv": ("id\n" + "," * 20_000, [], "line 2: the record has more than 16384 fields"),
    "wide_record.txt": ("id\n" + "\t" * 20_000, ["--format=text"], "line 2: the record has more than 16384 fields"),
    "wide_object.jsonl": (json.dumps(dict.fromkeys(range(20_000))), [], "line 1: the record has more than 16384"),
    "long_header.csv": ("id," + "x" * 2**20 + "\n1,", [], "line 1: the header has more than 1048576 bytes"),
    "long_key.jsonl": (json.dumps({"x" * 2**20: 1}), [], "the header has more than 1048576 bytes"),
    "day=2024-13-01/a.csv": ("id\n1", [], "directory name"),
}


@pytest.mark.parametrize("name", INVALID_FILES)
def test_an_invalid_file_is_named_with_its_cause(cluster, ports, tmp_path, name):
    contents, options, expected_message = INVALID_FILES[name]
    message = run_failing_load(cluster, "--table", ports, *options, write_file(tmp_path / name, contents))
    assert expected_message in message.split(name, 1)[1]


def test_skipped_lines_are_counted(cluster, ports, tmp_path):
    path = write_file(tmp_path / "a.csv", "id,price\n1,2\n\n,\n2,3\n")
    assert "skipped: 2" in cluster.run_command("load", "--table", ports, "--skip-empty-records", path).stderr


def test_the_first_stray_quote_of_a_large_file_is_named(cluster, ports, tmp_path):
    lines = [f"{i},5{'"' * (i in (300_000, 700_000))} pipe" for i in range(2, 800_000)]
    path = write_file(tmp_path / "a.csv", "\n".join(["id,port_name", *lines]))
    assert "line 300000: stray quote" in run_failing_load(cluster, "--table", ports, path)


def test_copy_on_the_scan_endpoint_reads_quotes_as_postgresql_does(cluster, primary, ports):
    statement = f"COPY {ports} (id, port_name) FROM STDIN (FORMAT csv)"
    with cluster.connect_scan() as scan, scan.cursor().copy(statement) as copy:
        copy.write('1,5" pipe\n2,7" pipe\n')
    assert read_rows(primary, ports) == [(1, "5 pipe\n2,7 pipe", None, None)]


@pytest.mark.parametrize(
    ("contents", "copy_options", "arguments"),
    [
        (b"1\ta\\tb\\\\N\\x41\\101\\q\\\tz\n2\t\\N\n3\t\n\\.\n", "FORMAT text", ["--format=text"]),
        (b'1|NA\n2|"NA"\n3|\n', "FORMAT csv, DELIMITER '|', NULL 'NA'", ["--delimiter=|", "--null=NA"]),
        (b'"1",""\n"2","a"\n', "FORMAT csv, FORCE_NULL *", ["--force-null"]),
        (b"1,\r\n2,\\N\r\n", "FORMAT text, DELIMITER ',', NULL ''", ["--format=text", "--delimiter=,", "--null", ""]),
    ],
)
def test_options_mean_what_they_mean_to_copy(cluster, primary, postgres, tmp_path, contents, copy_options, arguments):
    table = f"notes_{next(TABLE_NUMBERS)}"
    with postgres.connect() as reference:
        for connection in (primary, reference):
            connection.execute(f"CREATE TABLE {table} (note text, rank integer DEFAULT 7, id integer)")
        with reference.cursor().copy(f"COPY {table} (id, note) FROM STDIN ({copy_options})") as copy:
            copy.write(contents)
        path = write_file(tmp_path / "data", contents)
        run_load(cluster, "--table", table, "--no-header", "--columns=id,note", *arguments, path)
        assert read_rows(primary, table) == read_rows(reference, table)


TYPED_COLUMNS = """(id bigint PRIMARY KEY, name text, exact numeric, ratio double precision, flag boolean, bytes bytea,
    day date, moment timestamptz, token uuid, document jsonb)"""
TYPED_CSV = r"""9007199254740993,"a	b\N
c",12345678901234567890.123456789012345670,0.1,t,\x005c0aff,0044-03-15 BC,2024-02-29 12:00:00.5+02,\
00000000-0000-0000-0000-000000000001,"{""a"": [1, 2.5]}"
2,"",,NaN,,,,,,
""".replace("\\\n", "")
TYPED_JSON = r"""{"id": 9007199254740993, "name": "a\tb\\N\nc", "exact": 12345678901234567890.123456789012345670,\
"ratio": 1e-1, "flag": true, "bytes": "\\x005c0aff", "day": "0044-03-15 BC", "moment": "2024-02-29T10:00:00.5Z",\
"token": "00000000-0000-0000-0000-000000000001", "document": {"a": [1, 2.5]}}
{"id": 2, "name": "", "exact": null, "ratio": NaN}
""".replace("\\\n", "")
TYPED_QUERY = r"""SELECT 9007199254740993 AS id, concat('a', chr(9), 'b\N', chr(10), 'c') AS name,
    '12345678901234567890.123456789012345670'::DECIMAL(38,18) AS exact, 0.1::DOUBLE AS ratio, true AS flag,
    from_hex('005c0aff') AS bytes, DATE '0044-03-15 (BC)' AS day, TIMESTAMPTZ '2024-02-29 12:00:00.5+02' AS moment,
    UUID '00000000-0000-0000-0000-000000000001' AS token, {a: [1, 2.5]} AS document
    UNION ALL BY NAME SELECT 2 AS id, '' AS name, 'nan'::DOUBLE AS ratio"""


def test_typed_formats_give_the_values_of_copy(cluster, primary, postgres, tmp_path):
    query = "SELECT id, name, exact::text, ratio::text, flag, bytes, day::text, moment, token, document"
    query += " FROM {} ORDER BY id"
    with postgres.connect() as reference:
        reference.execute(f"CREATE TABLE typed {TYPED_COLUMNS}")
        with reference.cursor().copy("COPY typed FROM STDIN (FORMAT csv)") as copy:
            copy.write(TYPED_CSV)
        expected_rows = reference.execute(query.format("typed")).fetchall()
    for path in (write_file(tmp_path / "a.jsonl", TYPED_JSON), write_parquet(tmp_path / "[a].parquet", TYPED_QUERY)):
        table = "typed_" + path.suffix[1:]
        primary.execute(f"CREATE TABLE {table} {TYPED_COLUMNS}")
        run_load(cluster, "--table", table, path)
        assert primary.execute(query.format(table)).fetchall() == expected_rows


def test_json_values_fill_array_and_jsonb_columns_as_in_postgresql(cluster, primary, postgres, tmp_path):
    records = [
        {
            "id": 1,
            "tags": ['a"\\,', None, "NULL"],
            "grid": [[1, 2], [3, 4]],
            "parts": [{"a": [1]}, "x"],
            "document": "12",
        },
        {"id": 2, "tags": [], "grid": "[0:1]={5,6}"},
    ]
    with postgres.connect() as reference:
        for connection in (primary, reference):
            connection.execute(
                "CREATE TABLE nested (id integer, tags text[], grid integer[], parts jsonb[], document jsonb)"
            )
        insert = "INSERT INTO nested SELECT * FROM jsonb_populate_recordset(NULL::nested, %s)"
        reference.execute(insert, [json.dumps([*records, {"id": 3, "tags": ["b", None]}])])
        json_path = write_file(tmp_path / "a.jsonl", "\n".join(map(json.dumps, records)))
        parquet_path = write_parquet(tmp_path / "a.parquet", "SELECT 3 AS id, ['b', NULL] AS tags")
        run_load(cluster, "--table", "nested", json_path, parquet_path)
        assert read_rows(primary, "nested") == read_rows(reference, "nested")


@pytest.mark.parametrize("options", [[], ["--on-workers"]])
def test_a_directory_of_large_files_in_all_formats(cluster, primary, options):
    table = f"mixed_{len(options)}"
    create_items_table(primary, table)
    directory = cluster.import_directory / table
    rows = generate_items(range(-60_000, 0), 0, note_bytes=100)
    write_file(directory / "a.csv.gz", gzip.compress(write_csv(directory / "_a.csv", rows[::3]).read_bytes(), 1))
    write_file(directory / "b.csv.zst", compress_with_zstd(write_csv(directory / ".b.csv", rows[1::3]).read_bytes()))
    lines = [json.dumps(dict(zip(ITEM_COLUMNS, row, strict=True))) for row in rows[2::3]]
    write_file(directory / "nested/c.jsonl", "\n".join(lines))
    query = "SELECT i AS id, 1 AS generation, {} AS counter, i % 50 AS category FROM range(250000) AS numbers(i)"
    write_parquet(directory / "d.parquet", query.format("if(i = 234566, 3000000000, i)"), ", ROW_GROUP_SIZE 30000")
    message = run_failing_load(cluster, "--table", table, *options, directory)
    assert 'd.parquet, row 234567: column "counter", value "3000000000"' in message

    write_parquet(directory / "d.parquet", query.format("i"), ", ROW_GROUP_SIZE 30000")
    assert run_load(cluster, "--table", table, *options, directory)["rows"] == 310_000
    with cluster.connect_scan() as scan:
        assert read_rows(scan, f"{table} WHERE id < 0") == sorted(rows)
        assert scan.execute(f"SELECT count(*) FROM {table} WHERE counter = id").fetchone() == (250_000,)


def test_standard_input_and_named_pipes(cluster, primary, ports, tmp_path):
    parquet = write_parquet(tmp_path / "a.parquet", "SELECT 3 AS id").read_bytes()
    for label, contents, expected_state in [
        ("gzip", GZIP_CSV, "published"),
        ("gzip", GZIP_CSV, "already_published"),
        ("parquet", parquet, "published"),
    ]:
        command = cluster.build_command("load", "--json", "--table", ports, "--label", label, "-")
        result = subprocess.run(command, input=contents, stdout=subprocess.PIPE, check=True)
        assert json.loads(result.stdout)["state"] == expected_state
    os.mkfifo(tmp_path / "pipe")
    with start_load(cluster, "--table", ports, tmp_path / "pipe") as process:
        write_file(tmp_path / "pipe", "id\n4\n")
        wait_for_load(process)
    with start_load(cluster, "--table", ports, tmp_path / "pipe") as process, (tmp_path / "pipe").open("wb", 0) as pipe:
        pipe.write(b"id\n5\n")
        process.terminate()
        assert "canceled" in wait_for_load(process, expected_exit_code=75)
    assert [row[0] for row in read_rows(primary, ports)] == [1, 2, 3, 4]
