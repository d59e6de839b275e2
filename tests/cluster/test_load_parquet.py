"""Every Parquet type is loaded exactly or refused by name. PyArrow writes the files, and is the second reader."""

import datetime
import itertools
import json
import math
import random
import struct
import uuid
from decimal import Decimal

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from support import parquet_footer as footer
from support.loading import read_rows, run_failing_load, run_load
from support.parquet import write_parquet

TABLE_NUMBERS = itertools.count()
INSTANT = datetime.datetime(2024, 6, 15, 12, 30, tzinfo=datetime.UTC)
LOCAL_TIMES = [datetime.datetime(1, 1, 1), datetime.datetime(1969, 12, 31, 23, 59, 59, 999000), datetime.datetime.max]
INSTANTS = [time.replace(tzinfo=datetime.UTC) for time in LOCAL_TIMES]
TIMES = [datetime.time(), datetime.time(23, 59, 59, 999000)]
DURATIONS = [datetime.timedelta(seconds=90), datetime.timedelta(days=-40_000, seconds=1)]
FLOATS = [0.1, -0.0, 3.0, 6e-8, 65504.0, math.inf, -math.inf, math.nan]
STRINGS = ["", "NULL", "\\N", "\\.", ' a,"{b}" ', "\t\r\n\\", "Zürich" * 5]
BINARIES = [b"", b"\x0123", b"\\x41", bytes(range(256))]


def list_decimals(precision, scale):
    return [Decimal(f"{digits}E-{scale}") for digits in ("9" * precision, "-" + "9" * precision, 725, -310, 1, -1, 0)]


# The Arrow type, the SQL type, and values.
SCALARS = [
    (pa.bool_(), "boolean", [True, False]),
    *(
        (pa.type_for_alias(f"int{bits}"), "bigint", [-(2 ** (bits - 1)), 2 ** (bits - 1) - 1])
        for bits in (8, 16, 32, 64)
    ),
    *((pa.type_for_alias(f"uint{bits}"), "numeric", [0, 2**bits - 1]) for bits in (8, 16, 32, 64)),
    *((float_type, "float8", FLOATS) for float_type in (pa.float16(), pa.float32(), pa.float64())),
    (pa.float64(), "bigint", [3.0, -(2.0**62), 1e17]),
    *((pa.decimal128(*size), "numeric", list_decimals(*size)) for size in [(9, 2), (18, 0), (19, 19), (38, 10)]),
    *((pa.decimal256(*size), "numeric", list_decimals(*size)) for size in [(40, 2), (76, 38)]),
    *((string_type, "text", STRINGS) for string_type in (pa.string(), pa.large_string(), pa.string_view())),
    (pa.dictionary(pa.int32(), pa.string()), "text", STRINGS),
    (pa.binary(), "bytea", BINARIES),
    (pa.binary(3), "bytea", [b"\0\xff\\", b"abc"]),
    (pa.uuid(), "uuid", [uuid.UUID(int=2**127 + 258), uuid.UUID(int=3)]),
    *((date_type, "date", [datetime.date.min, datetime.date.max]) for date_type in (pa.date32(), pa.date64())),
    *((time_type, "time", TIMES) for time_type in (pa.time32("ms"), pa.time64("us"), pa.time64("ns"))),
    *((pa.timestamp(unit), "timestamp", LOCAL_TIMES) for unit in ("s", "ms", "us")),
    *((pa.timestamp(unit, "UTC"), "timestamptz", INSTANTS) for unit in ("ms", "us")),
    (pa.timestamp("ns", "UTC"), "timestamptz", [INSTANT]),
    *((pa.duration(unit), "interval", DURATIONS) for unit in ("s", "ms", "us", "ns")),
    (pa.null(), "integer", []),
    (pa.null(), "interval", []),
]


@pytest.fixture(scope="module")
def primary(cluster):
    with cluster.connect_primary() as connection:
        yield connection


def create_table(primary, **column_types):
    table = f"parquet_{next(TABLE_NUMBERS)}"
    columns = ", ".join(f"{name} {sql_type}" for name, sql_type in column_types.items())
    primary.execute(f"CREATE TABLE {table} (id integer PRIMARY KEY, {columns})")
    return table


def write_columns(path, columns, metadata=None, **options):
    ids = pa.array(range(len(next(iter(columns.values())))), pa.int32())
    pq.write_table(pa.table({"id": ids, **columns}, metadata=metadata), path, **options)
    return path


@pytest.fixture
def write_column(tmp_path):
    return lambda values, **options: write_columns(tmp_path / "a.parquet", {"v": values}, **options)


@pytest.fixture
def load_texts(cluster, primary):
    """Loads a file of write_column(), and returns the values as text."""

    def load_file(path, sql_type, *options):
        table = create_table(primary, v=sql_type)
        run_load(cluster, "--table", table, *options, path)
        return [text for (text,) in primary.execute(f"SELECT v::text FROM {table} ORDER BY id")]

    return load_file


@pytest.fixture
def read_refusal(cluster, primary):
    return lambda path, sql_type: run_failing_load(cluster, "--table", create_table(primary, v=sql_type), path)


def make_comparable(value):
    if isinstance(value, list):
        return [make_comparable(element) for element in value]
    return "NaN" if isinstance(value, float) and math.isnan(value) else value


@pytest.mark.parametrize(
    "options",
    [
        {},
        {"use_dictionary": False, "store_decimal_as_integer": True, "data_page_version": "2.0", "compression": "zstd"},
        {"use_deprecated_int96_timestamps": True, "compression": "gzip", "row_group_size": 5},
        {"use_compliant_nested_type": False, "write_page_checksum": True, "compression": "lz4"},
        {"write_page_index": True, "data_page_size": 1, "write_batch_size": 2, "compression": "brotli"},
    ],
    ids=["default", "plain", "int96", "checksums", "small_pages"],
)
def test_each_type_alone_and_in_a_list_has_the_values_of_pyarrow(cluster, primary, tmp_path, options):
    row_count = 12
    columns, sql_types = {}, {}
    for index, (arrow_type, sql_type, values) in enumerate(SCALARS):
        elements = pa.array(itertools.islice(itertools.cycle([*values, None]), row_count), arrow_type)
        offsets = pa.array([0, 0, None, 9, *[row_count] * (row_count - 3)], pa.int32())
        columns |= {f"scalar_{index}": elements, f"list_{index}": pa.ListArray.from_arrays(offsets, elements)}
        sql_types |= {f"scalar_{index}": sql_type, f"list_{index}": f"{sql_type}[]"}
    path = write_columns(tmp_path / "a.parquet", columns, **options)
    table = create_table(primary, **sql_types)
    run_load(cluster, "--table", table, "--time-zone=Asia/Tokyo", path)

    stored_table = pq.read_table(path, coerce_int96_timestamp_unit="us")
    loaded_columns = zip(*read_rows(primary, table), strict=True)
    for name, loaded_values in zip(stored_table.column_names, loaded_columns, strict=True):
        stored = stored_table[name]
        if "timestamp" in str(stored.type):
            stored = stored.cast(columns[name].type)  # PyArrow drops the time zone of INT96
        assert make_comparable(list(loaded_values)) == make_comparable(stored.to_pylist()), stored.type


@pytest.mark.parametrize(
    ("encoding", "arrow_type", "values"),
    [
        ("DELTA_BINARY_PACKED", pa.uint32(), [0, 2**32 - 1]),
        ("DELTA_BINARY_PACKED", pa.int64(), [-(2**63), 2**63 - 1]),
        ("DELTA_LENGTH_BYTE_ARRAY", pa.string(), STRINGS),
        ("DELTA_BYTE_ARRAY", pa.string(), STRINGS),
        ("DELTA_BYTE_ARRAY", pa.decimal256(40, 2), list_decimals(40, 2)),
        ("BYTE_STREAM_SPLIT", pa.float64(), [0.1, -2.5]),
    ],
)
def test_encodings(write_column, load_texts, encoding, arrow_type, values):
    values = [*values, None] * 1000
    path = write_column(pa.array(values, arrow_type), use_dictionary=False, column_encoding={"v": encoding})
    assert load_texts(path, "text") == [value if value is None else str(value) for value in values]


def test_an_unsupported_encoding_is_named(write_column, read_refusal):
    path = write_column(pa.array([258]), use_dictionary=False, column_encoding={"v": "BYTE_STREAM_SPLIT"})
    assert "BYTE_STREAM_SPLIT" in read_refusal(path, "bigint")


def draw_type(generator, depth):
    kind = generator.choice(["list", "struct", "map"]) if depth > 0 else "scalar"
    if kind == "scalar":
        return generator.choice([pa.int64(), pa.string(), pa.binary(), pa.decimal256(40, 2), pa.bool_()])
    children = [draw_type(generator, depth - generator.randint(1, 2)) for _ in range(generator.randint(1, 3))]
    if kind == "struct":
        return pa.struct(
            [pa.field(name, child, generator.random() < 0.7) for name, child in zip("aAb", children, strict=False)]
        )
    return pa.list_(children[0]) if kind == "list" else pa.map_(pa.string(), children[0])


def draw_value(generator, arrow_type, is_nullable=True):
    if is_nullable and generator.random() < 0.2:
        return None
    if pa.types.is_struct(arrow_type):
        return {field.name: draw_value(generator, field.type, field.nullable) for field in arrow_type}
    if pa.types.is_map(arrow_type):
        return {key: draw_value(generator, arrow_type.item_type) for key in STRINGS[: generator.randrange(3)]}
    if pa.types.is_list(arrow_type):
        return [draw_value(generator, arrow_type.value_type) for _ in range(generator.randrange(4))]
    values = {pa.int64(): [2**63 - 1, 0], pa.string(): STRINGS, pa.binary(): BINARIES[:3], pa.bool_(): [True, False]}
    return generator.choice(values.get(arrow_type, list_decimals(40, 2)))


def convert_to_json(value):
    if isinstance(value, dict):
        return {key: convert_to_json(member) for key, member in value.items()}
    if isinstance(value, list):
        return [convert_to_json(element) for element in value]
    return "\\x" + value.hex() if isinstance(value, bytes) else value


def parse_json(text):
    return text and json.loads(text, parse_float=Decimal)


def test_random_nested_values_are_the_json_of_pyarrow(cluster, primary, tmp_path):
    generator = random.Random(1)
    types = {f"v{index}": draw_type(generator, 1 + index % 4) for index in range(24)}
    # More rows than DuckDB returns at a time.
    columns = {name: pa.array([draw_value(generator, kind) for _ in range(2100)], kind) for name, kind in types.items()}
    path = write_columns(tmp_path / "a.parquet", columns, data_page_size=1000)
    table = create_table(primary, **dict.fromkeys(columns, "jsonb"))
    run_load(cluster, "--table", table, path)
    for name in columns:
        expected_values = pq.read_table(path, columns=[name])[name].to_pylist(maps_as_pydicts="strict")
        texts = primary.execute(f"SELECT {name}::text FROM {table} ORDER BY id")
        assert [parse_json(text) for (text,) in texts] == convert_to_json(expected_values), types[name]


@pytest.mark.parametrize(
    ("values", "sql_type", "expected_texts"),
    [
        (
            pa.array([123_456_789, -1], pa.timestamp("ns", "UTC")),
            "timestamptz",
            ["1970-01-01 00:00:00.123457+00", "1970-01-01 00:00:00+00"],
        ),
        (pa.array([2**63 - 1], pa.timestamp("ns")), "timestamp", ["2262-04-11 23:47:16.854776"]),
        (pa.array([86_399_999_999_999], pa.time64("ns")), "time", ["24:00:00"]),
        (pa.array([-1_600], pa.duration("ns")), "interval", ["-00:00:00.000002"]),
        (pa.array([-735_160], pa.date32()), "date", ["0044-03-15 BC"]),
        (pa.array([-3600, -3601], pa.timestamp("s", "Europe/Berlin")), "date", ["1970-01-01", "1969-12-31"]),
        (pa.array([[0]], pa.list_(pa.timestamp("s", "-05:00"))), "date[]", ["{1969-12-31}"]),
        *((pa.array([0], pa.timestamp("s", zone)), "date", ["1970-01-01"]) for zone in ("GMT+08:00", "+0800", "Z")),
        *((pa.array([-1], pa.timestamp("s", zone)), "date", ["1970-01-01"]) for zone in ("JST-9", "NZ-CHAT")),
        (pa.array([0.1], pa.float32()), "numeric", ["0.1"]),
        (pa.array([b"Z\xc3\xbcrich"]), "text", ["Zürich"]),
        (pa.array([[[1, 2], [None, 4]]]), "integer[]", ["{{1,2},{NULL,4}}"]),
        (pa.array([[{"a": 1}, None]]), "jsonb[]", ['{"{\\"a\\": 1}",NULL}']),
        (pa.array([[math.nan, 1.5]]), "jsonb", ['["NaN", 1.5]']),
        (pa.array([{"a": DURATIONS[0], "b": INSTANT}]), "jsonb", ['{"a": "00:01:30", "b": "2024-06-15 12:30:00+00"}']),
        (pa.StructArray.from_arrays([pa.array(["[1]"], pa.json_())], ["a"]), "jsonb", ['{"a": [1]}']),
        (pa.array([{7: "a"}], pa.map_(pa.int32(), pa.string())), "jsonb", ['{"7": "a"}']),
    ],
)
def test_conversions(write_column, load_texts, values, sql_type, expected_texts):
    assert load_texts(write_column(values), sql_type) == expected_texts


@pytest.mark.parametrize(
    ("values", "sql_type", "expected_message"),
    [
        (pa.array([2.5]), "integer", 'row 1: column "v", value "2.5"'),
        (pa.array([2**62], pa.timestamp("ms")), "timestamp", "out of range"),
        (pa.array([[90]]), "interval[]", 'column "v": a number cannot be loaded as an interval'),
        (pa.array([[[1], [2, 3]]]), "integer[]", 'row 1: column "v"'),
        (pa.array([[[]]], pa.list_(pa.list_(pa.int32()))), "integer[]", "cannot hold an empty list"),
        (pa.array([[("a", 1), ("a", 2)]], pa.map_(pa.string(), pa.int32())), "jsonb", 'key "a" occurs twice'),
        (pa.StructArray.from_arrays([pa.array(['1, "b": 2'], pa.json_())], ["a"]), "jsonb", 'row 1, column "v"'),
        (pa.array([b"\xff"]), "text", 'row 1: column "v"'),
    ],
)
def test_a_value_without_an_exact_form_is_refused(write_column, read_refusal, values, sql_type, expected_message):
    assert expected_message in read_refusal(write_column(values), sql_type)


def annotate_column(path, fields):
    return footer.edit_footer(path, lambda _, elements: elements[2].update(fields))


@pytest.mark.parametrize(
    ("value", "converted_type", "sql_type", "expected_text"),
    [
        (pa.array([b"a"]), 4, "text", "a"),
        (pa.array([b"\xfe\xca"]), 5, "numeric", "-3.10"),
        (pa.array([1], pa.int32()), 6, "date", "1970-01-02"),
        (pa.array([1], pa.int32()), 7, "time", "00:00:00.001"),
        (pa.array([1]), 8, "time", "00:00:00.000001"),
        (pa.array([1]), 9, "timestamptz", "1970-01-01 00:00:00.001+00"),
        (pa.array([1]), 10, "timestamptz", "1970-01-01 00:00:00.000001+00"),
        (pa.array([-1], pa.int32()), 13, "bigint", "4294967295"),
        (pa.array([-1], pa.int32()), 15, "bigint", "-1"),
        (pa.array([b"[1]"]), 19, "jsonb", "[1]"),
        (pa.array([b"\5\0\0\0\0"]), 20, "bytea", "\\x0500000000"),
        (pa.array([struct.pack("<3I", 14, 3, 1500)], pa.binary(12)), 21, "interval", "1 year 2 mons 3 days 00:00:01.5"),
    ],
)
def test_converted_types_of_old_writers(write_column, load_texts, value, converted_type, sql_type, expected_text):
    fields = {footer.CONVERTED_TYPE: converted_type, footer.SCALE: 2, footer.PRECISION: 50}
    path = annotate_column(
        write_column(value, store_schema=False), {key: (footer.INT32, fields[key]) for key in fields}
    )
    assert load_texts(path, sql_type, "--time-zone=Asia/Tokyo") == [expected_text]


@pytest.mark.parametrize(
    ("values", "logical_type", "expected_name"),
    [
        (pa.array([{"metadata": b"\1\0\0", "value": b"\0"}]), 16, "VARIANT"),
        (pa.array([1]), 14, "UUID stored as INT64"),
        (pa.array([1]), 99, "an unrecognized logical type"),
    ],
)
def test_an_unsupported_type_is_named_and_can_be_ignored(
    write_column, load_texts, read_refusal, values, logical_type, expected_name
):
    fields = {footer.LOGICAL_TYPE: (footer.STRUCT, {logical_type: (footer.STRUCT, {})})}
    path = annotate_column(write_column(values), fields)
    assert f'column "v": {expected_name}' in read_refusal(path, "text")
    assert load_texts(path, "text", "--ignore-column=v") == [None]


@pytest.mark.parametrize("layout", ["two_levels", "array_of_structs", "unannotated", "repeated_scalar"])
def test_the_list_layouts_of_old_writers_are_read_as_by_pyarrow(tmp_path, load_texts, layout):
    def edit_schema(_, elements):
        group, entry, element = elements[2:]
        if layout in ("two_levels", "repeated_scalar"):
            element[footer.REPETITION] = entry[footer.REPETITION]
            del elements[3]
        if layout == "array_of_structs":
            entry[footer.NAME] = (footer.BINARY, b"array")
        if layout in ("unannotated", "repeated_scalar"):
            del group[footer.CONVERTED_TYPE], group[footer.LOGICAL_TYPE]

    values = pa.array([[1, 2], None, [], [3]], pa.list_(pa.field("element", pa.int32(), nullable=False)))
    path = footer.edit_footer(write_columns(tmp_path / "a.parquet", {"v": values}, store_schema=False), edit_schema)
    assert [parse_json(text) for text in load_texts(path, "jsonb")] == pq.read_table(path)["v"].to_pylist()


def set_writer(path, created_by):
    return footer.edit_footer(
        path, lambda metadata, _: metadata.update({footer.CREATED_BY: (footer.BINARY, created_by)})
    )


@pytest.mark.parametrize(
    ("created_by", "value", "has_arrow_schema", "expected_time"),
    [
        (b"parquet-mr version 1.13.1", INSTANT, False, "12:30"),
        (b"parquet-cpp-arrow", INSTANT, True, "12:30"),
        (b"parquet-cpp-arrow", INSTANT.replace(tzinfo=None), True, "03:30"),
        (b"impala version 4.1", INSTANT, False, "03:30"),
    ],
)
def test_int96_is_an_instant_unless_its_writer_stores_local_times(
    write_column, load_texts, created_by, value, has_arrow_schema, expected_time
):
    path = write_column(pa.array([value]), use_deprecated_int96_timestamps=True, store_schema=has_arrow_schema)
    texts = load_texts(set_writer(path, created_by), "timestamptz", "--time-zone=Asia/Tokyo")
    assert texts == [f"2024-06-15 {expected_time}:00+00"]


@pytest.mark.parametrize(
    ("metadata", "legacy_kinds"),
    [
        ({"org.apache.spark.version": "3.5.0"}, ""),
        ({"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyDateTime": ""}, "date int64"),
        ({"org.apache.spark.version": "3.5.0", "org.apache.spark.legacyINT96": ""}, "int96"),
        ({"org.apache.spark.version": "2.4.8"}, "date int64 int96"),
        ({"org.apache.spark.sql.parquet.row.metadata": "{}"}, "date int64 int96"),
    ],
)
def test_only_early_values_of_a_legacy_calendar_are_refused(
    write_column, load_texts, read_refusal, metadata, legacy_kinds
):
    def write_value(kind, value):
        values = pa.array([value.date() if kind == "date" else value])
        path = write_column(values, metadata=metadata, use_deprecated_int96_timestamps=kind == "int96")
        return set_writer(path, b"parquet-mr version 1.10.1")

    for kind in ("date", "int64", "int96"):
        if kind in legacy_kinds:
            assert "legacy calendar" in read_refusal(write_value(kind, INSTANTS[0]), "date")
        value = INSTANT.replace(year=1900) if kind in legacy_kinds else INSTANTS[0]
        assert load_texts(write_value(kind, value), "date") == [value.date().isoformat()]


@pytest.mark.parametrize(
    "options", [{"use_dictionary": False}, {}, {"data_page_version": "2.0", "use_dictionary": False}]
)
def test_a_page_with_a_wrong_checksum_is_refused(write_column, read_refusal, options):
    values = pa.array(range(10**12, 10**12 + 5000))
    path = write_column(values, write_page_checksum=True, compression="none", data_page_size=1000, **options)
    path.write_bytes(path.read_bytes().replace(struct.pack("<q", 10**12 + 4321), struct.pack("<q", 7)))
    with pytest.raises(OSError, match="CRC"):
        pq.read_table(path, page_checksum_verification=True)
    assert "wrong CRC checksum" in read_refusal(path, "bigint").split('column "v"')[1]


def test_the_lz4_pages_of_fastparquet_have_no_frames(write_column, load_texts):
    def set_legacy_codec(metadata, _):
        row_groups_field, chunks_field, chunk_metadata_field, codec_field, lz4_codec = 4, 1, 3, 4, 5
        for chunk in metadata[row_groups_field][1][1][0][chunks_field][1][1]:
            chunk[chunk_metadata_field][1][codec_field] = footer.INT32, lz4_codec

    path = footer.edit_footer(write_column(["a" * 100, None], compression="lz4"), set_legacy_codec)
    assert load_texts(set_writer(path, b"fastparquet-python version 2024.11.0 (build 0)"), "text") == ["a" * 100, None]


def test_names_that_mean_something_to_duckdb_and_empty_row_groups(cluster, primary, tmp_path):
    rows = pa.table({"id": [1, 2], "file_row_number": [7, 8], "ID": [3, 4]})
    with pq.ParquetWriter(tmp_path / "a.parquet", rows.schema) as writer:
        for part in (rows[:1], rows[:0], rows[1:]):
            writer.write_table(part)
    table = create_table(primary, **{"file_row_number": "integer", '"ID"': "integer"})
    run_load(cluster, "--table", table, tmp_path / "a.parquet")
    assert read_rows(primary, table) == [(1, 7, 3), (2, 8, 4)]


@pytest.mark.parametrize("sql_type", ["date", "timestamp"])
def test_the_infinities_of_duckdb(tmp_path, load_texts, sql_type):
    query = f"SELECT id, v::{sql_type} AS v FROM (VALUES (1, 'infinity'), (2, '-infinity')) AS t(id, v)"
    assert load_texts(write_parquet(tmp_path / "a.parquet", query), sql_type) == ["infinity", "-infinity"]


def test_a_damaged_file_never_ends_the_command_abnormally(cluster, primary, write_column):
    values = pa.array([[{"amount": Decimal("1.5"), "times": [INSTANT, None]}], None] * 10)
    path = write_column(values, compression="none", use_deprecated_int96_timestamps=True)
    contents, table = path.read_bytes(), create_table(primary, v="jsonb")
    exit_codes = set()
    for offset in range(4, len(contents), len(contents) // 30):
        path.write_bytes(contents[:offset] + bytes([contents[offset] ^ 0x81]) + contents[offset + 1 :])
        exit_codes.add(cluster.run_command("load", "--dry-run", "--table", table, path, check=False).returncode)
    assert exit_codes - {0} == {1}
