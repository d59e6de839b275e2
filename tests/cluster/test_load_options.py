"""Combinations of input options and files, which `sidedb load` reads exactly or refuses with the cause."""

import dataclasses
import os
import shutil

import pytest
from support.cluster import run_program
from support.known_bugs import check_exit_code, mark_known_bug
from support.loading import run_failing_load, run_load, write_csv
from support.parquet import write_parquet


@dataclasses.dataclass
class Case:
    columns: str
    files: dict  # the contents by name; a query for a Parquet file
    options: list
    expected: list | str  # the text of each distinct row, or a part of the error


def make_date_case(formats, value, expected):
    return Case("at timestamp", {"a.csv": f"at\n{value}\n"}, [f"--date-format={text}" for text in formats], expected)


def make_zone_case(date_format, value, expected_utc_time, time_zone="Asia/Tokyo"):
    """An expected_utc_time of None means that the load is refused."""
    options = [f"--date-format={date_format}", f"--time-zone={time_zone}"]
    expected = [f'("2024-02-01 {expected_utc_time}+00",2024-02-01)'] if expected_utc_time else "may be a time zone"
    return Case("at timestamptz, day date", {"a.csv": f"at,day\n{value},{value}\n"}, options, expected)


def make_text_case(contents, expected):
    return Case("remark text", {"a.txt": contents}, ["--format=text", "--no-header"], expected)


def make_csv_case(contents, expected):
    return Case("a text", {"a.csv": contents}, [], expected)


KEY_ONLY = "SELECT 1 AS id"
FIRST_MEBIBYTE = ('{"ID": 1' + " " * 1000 + "}\n") * 1100
CASES = {
    "relative_directory_column": Case(
        "id int, day date", {"day=2024-01-31/a.parquet": KEY_ONLY}, [], ["(1,2024-01-31)"]
    ),
    "upper_case_directory_column": Case("id int, day date", {"a/DAY=1/a.csv": "id\n1\n"}, [], "directory name"),
    "ignored_directory_column": Case("id int, day date", {"day=1/a.csv": "id\n1\n"}, ["--ignore-column=day"], ["(1,)"]),
    "escaped_and_null_directories": Case(
        "id int, a text",
        {"a=x%3Dy%/a.csv": "id\n1\n", "a=__HIVE_DEFAULT_PARTITION__/a.jsonl": '{"id":2}'},
        [],
        ["(1,x=y%)", "(2,)"],
    ),
    "field_before_directory": Case("a text", {"a=x/a.csv": "a\ny\n"}, [], ["(y)"]),
    "directory_with_date_format": Case(
        "id int, day date", {"day=01-02-2024/a.csv": "id\n1\n"}, ["--date-format=%d-%m-%Y"], ["(1,2024-02-01)"]
    ),
    "directory_like_null": Case("id int, a text", {"a=NULL/a.csv": "id\n1\n"}, [], "may or may not mean NULL"),
    "declared_null_directory": Case("id int, a text", {"a=NULL/a.csv": "id\n1\n"}, ["--null=NULL"], ["(1,)"]),
    "contradicting_directories": Case("id int, a text", {"a=x/a=y/a.csv": "id\n1\n"}, [], "different values"),
    "column_in_file_name": Case("id int, a text", {"a=x.csv": "id\n1\n"}, [], "not a file name"),
    "escaped_quotes": Case(
        "a text",
        {"a.csv": '5" title\na\n"b\\"c"\n"d\\\\"\n"e\\f"\n""\n'},
        ["--escape=\\", "--skip-lines=1"],
        ['("")', '("b""c")', r'("d\\")', r'("e\\f")'],
    ),
    "doubled_quote_with_escape": Case(
        "a text", {"a.csv": 'a\n"b""c"\n'}, ["--escape=\\"], "line 2 has a doubled quote"
    ),
    "escaped_closing_quote": Case("a text", {"a.csv": 'a\n"b\\"\n'}, ["--escape=\\"], "line 2: unterminated"),
    "undeclared_escape": make_csv_case('a\n"b\\"c\\"d"\n', "pass --escape"),
    "text_with_escaped_newline": make_text_case("a\\\nb\nc\\\\\nd\n", ['("a\nb")', r'("c\\")', "(d)"]),
    "text_that_ends_in_a_value": make_text_case("a\\\nb\nc\\\n", "line 3: the line ends with a backslash"),
    "longer_format_with_seconds": make_date_case(
        ["%d.%m.%Y %H.%M", "%d.%m.%Y %H.%M.%S"], "01.02.2024 10.30.45", ['("2024-02-01 10:30:45")']
    ),
    "longer_format_with_time": make_date_case(
        ["%d/%m/%Y", "%d/%m/%Y - %H:%M"], "01/02/2024 - 10:30", ['("2024-02-01 10:30:00")']
    ),
    "time_and_zone_after_format": make_date_case(["%d/%m/%Y"], "1/2/2024 9:30:45.5-05", ['("2024-02-01 09:30:45.5")']),
    "zone_after_compact_time": make_date_case(["%d/%m/%Y %H%M"], "01/02/2024 1030 -0500", ['("2024-02-01 10:30:00")']),
    "zone_in_format": make_date_case(["%Y%m%d%H%M%z"], "202402011030+00:00", ['("2024-02-01 10:30:00")']),
    "literal_z": make_zone_case("%Y-%m-%dT%H:%M:%SZ", "2024-02-01T13:04:05Z", "13:04:05"),
    "literal_z_after_fraction": make_zone_case("%FT%T.000Z", "2024-02-01T13:04:05.000Z", "13:04:05"),
    "literal_zero_offset_after_gmt": make_zone_case("%F %T (GMT+00:00)", "2024-02-01 13:04:05 (GMT+00:00)", "13:04:05"),
    "literal_utc_after_date": make_zone_case("%d/%m/%Y UTC", "01/02/2024 UTC", "00:00:00"),
    "offset_after_literal_gmt": make_zone_case("%d/%m/%Y %T GMT", "01/02/2024 13:04:05 GMT+0200", "11:04:05"),
    "literal_that_ends_with_z": make_zone_case("%d/%m/%Y %T XYZ", "01/02/2024 13:04:05 XYZ", "04:04:05"),
    "literal_offset_before_utc": make_zone_case("%F %T +0900 UTC", "2024-02-01 13:04:05 +0900 UTC", "04:04:05", "CET"),
    "literal_negative_offset": make_zone_case("%FT%T.000-05:30", "2024-02-01T13:04:05.000-05:30", "18:34:05"),
    "literal_offset_after_gmt": make_zone_case("%F %H%M (GMT-3)", "2024-02-01 1304 (GMT-3)", "16:04:00"),
    "literal_offset_before_year": make_zone_case("%a %b %d %T +0000 %Y", "Thu Feb 01 13:04:05 +0000 2024", "13:04:05"),
    "literal_utc_before_year": make_zone_case("%b %d %T UTC %Y", "Feb 01 13:04:05 UTC 2024", "13:04:05"),
    "literal_utc_before_unmatched_time": make_zone_case("%F UTC", "2024-02-01 UTC 13:04:05", None),
    "literal_offset_before_unmatched_utc": make_zone_case("%F %T +0000", "2024-02-01 13:04:05 +0000 UTC", "13:04:05"),
    "literal_name_of_the_zone": make_zone_case("%F %T CST", "2024-02-01 13:04:05 CST", "05:04:05", "Asia/Shanghai"),
    "literal_name_of_another_zone": make_zone_case("%F %T CST", "2024-02-01 13:04:05 CST", None),
    "literal_iana_zone": make_zone_case("%FT%T[Europe/Paris]", "2024-02-01T13:04:05[Europe/Paris]", None),
    "literal_hour_or_offset": make_zone_case("%F-12:00", "2024-02-01-12:00", None),
    "literal_time_and_offset": make_zone_case("%FT00:00:00-00:00", "2024-02-01T00:00:00-00:00", "00:00:00"),
    "literal_fractional_offset": make_zone_case("%F %T UTC+5.5", "2024-02-01 13:04:05 UTC+5.5", None),
    "literal_offset_with_spaces": make_zone_case("%F %T UTC + 05:30", "2024-02-01 13:04:05 UTC + 05:30", None),
    "literal_milliseconds": make_zone_case("%F %T-000", "2024-02-01 13:04:05-000", "04:04:05"),
    "literal_etc_utc": make_zone_case("%F %T Etc/UTC", "2024-02-01 13:04:05 Etc/UTC", "13:04:05"),
    "literal_minutes": make_zone_case("%F-%H-00", "2024-02-01-13-00", "04:00:00"),
    "literal_words": make_zone_case("%F z %R Uhr", "2024-02-01 z 13:04 Uhr", "04:04:00"),
    "literal_pm": make_date_case(["%F %H:%M PM"], "2024-02-01 01:04 PM", "literal AM or PM"),
    "literal_pm_with_points": make_date_case(["%F %R p. m."], "2024-02-01 01:04 p. m.", "literal AM or PM"),
    "literal_pm_before_time": make_date_case(["%F 오후"], "2024-02-01 오후 1:04", "literal AM or PM"),
    "literal_am_at_midnight": make_date_case(["%F %Ram"], "2024-02-01 12:04am", "literal AM or PM"),
    "literal_pm_that_agrees": make_date_case(["%F %R PM"], "2024-02-01 13:04 PM", ['("2024-02-01 13:04:00")']),
    "literal_midnight": make_date_case(["%D 12:00:00 AM"], "02/01/24 12:00:00 AM", ['("2024-02-01 00:00:00")']),
    "literal_time": make_date_case(["%F 23:59:59"], "2024-02-01 23:59:59", "literal number"),
    "literal_fraction": make_date_case(["%FT%T.999Z"], "2024-02-01T23:59:59.999Z", "literal number"),
    "literal_hour_after_hyphen": make_date_case(["%F-12"], "2024-02-01-12", "literal number"),
    "literal_era": make_date_case(["%F BC"], "1200-02-01 BC", "literal BC"),
    "literal_century": make_date_case(["%d/%m/19%y"], "01/02/1950", "literal century"),
    "literal_century_that_agrees": make_date_case(["%d/%m/20%y"], "01/02/2024", ['("2024-02-01 00:00:00")']),
    "text_with_cr_in_first_record": make_text_case("door\rdented\nb\nc\n", "line 2: literal newline"),
    "text_with_cr_in_later_record": make_text_case("a\nb\rc\rd\n", "line 2: literal carriage return"),
    "text_with_cr_at_end_of_value": make_text_case("a\nb\r\n", "line 2: literal carriage return"),
    "text_with_lf_in_crlf_file": make_text_case("a\r\nb\nc\r\n", "line 2: literal newline"),
    "text_with_cr_terminators": make_text_case("a\rb\\nc\r", ['("b\nc")', "(a)"]),
    "csv_with_cr_at_end_of_value": make_csv_case("a\nb\nc\r\n", "a.csv, line 3: unquoted carriage return"),
    "csv_with_lf_in_crlf_file": make_csv_case("a\r\nb\r\nc\nd\r\n", "a.csv, line 3: unquoted newline"),
    "csv_with_cr_in_crlf_file": make_csv_case("a\r\nb\r\r\n", "a.csv, line 2: unquoted carriage return"),
    "csv_with_crlf_in_cr_file": make_csv_case("a\rb\r\nc\r", "a.csv, line 3: unquoted newline"),
    "csv_with_quoted_lf_in_crlf_file": make_csv_case('a\r\n"b\nc"\r\nd', ['("b\nc")', "(d)"]),
    "csv_with_quoted_crlf_in_lf_file": make_csv_case('a\n"b\r\nc"\nd\n', ['("b\r\nc")', "(d)"]),
    "text_with_escaped_lf_in_first_crlf_record": make_text_case("a\\\nb\r\nc\r\n", ['("a\nb")', "(c)"]),
    "text_with_escaped_cr_in_first_record": make_text_case("a\\\rb\nc\n", ['("a\rb")', "(c)"]),
    "text_with_escaped_backslash_before_crlf": make_text_case("a\\\\\r\nc\r\n", [r'("a\\")', "(c)"]),
    "long_first_crlf_record_with_quoted_lf": Case(
        "a int", {"a": '"\n' + " " * 200_000 + '1"\r\n2\r\n'}, ["--no-header"], ["(1)", "(2)"]
    ),
    "lf_title_in_crlf_file": Case("a text", {"a": 'ti"tle\na\r\nb\r\n'}, ["--skip-lines=1"], ["(b)"]),
    "crlf_title_in_lf_file": Case("a text", {"a": "title\r\na\nb\n"}, ["--skip-lines=1"], ["(b)"]),
    "mixed_records_after_title": Case("a text", {"a": "title\na\r\nb\n"}, ["--skip-lines=1"], "unquoted newline"),
    "skipped_lines_with_cr": Case("a text", {"a": "ti\rtle\nb\nc\n"}, ["--skip-lines=2", "--no-header"], "ambiguous"),
    "skipped_lines_with_lf": Case("a text", {"a": "title\nb\rc\rd\r"}, ["--skip-lines=2", "--no-header"], "ambiguous"),
    "json_with_cr_in_first_record": Case("a int", {"a.jsonl": '{"a":1}\r{"a":2}\n{"a":3}\n'}, [], "one JSON object"),
    "time_like_an_offset": make_date_case(["%d/%m/%Y"], "01/02/2024 - 10:30", "does not match"),
    "seconds_like_a_fraction": make_date_case(["%d.%m.%Y %H.%M"], "01.02.2024 10.30.45", "does not match"),
    "both_orders": make_date_case(["%d/%m/%Y", "%m/%d/%Y"], "01/02/2024", "but 2024-01-02"),
    "short_compact_date": make_date_case(["%Y%m%d", "%y%m%d"], "240115", ['("2024-01-15 00:00:00")']),
    "compact_date_without_zero": make_date_case(["%d%m%Y"], "1022024", "does not match"),
    "iso_date_beside_compact_format": make_date_case(["%y%m%d"], "2024-01-15", ['("2024-01-15 00:00:00")']),
    "minutes_without_hour": make_date_case(["%d/%m/%Y %M:%S"], "01/02/2024 10:30", "no hour"),
    "month_as_minutes": make_date_case(["%d/%m/%Y %H:%m"], "01/02/2024 10:11", "a field twice"),
    "epoch_as_seconds": make_date_case(["%d/%m/%Y %H:%M:%s"], "01/02/2024 10:11:12", "a field twice"),
    "iso_date_beside_format_with_flags": make_date_case(["%Y-%-d-%-m"], "2024-1-13", "does not match"),
    "parquet_date_lists": Case(
        "a date[], b date[]",
        {"a.parquet": "SELECT ['2024-03-04'] AS a, [DATE '2024-03-04'] AS b"},
        ["--date-format=%Y-%d-%m"],
        ["({2024-04-03},{2024-03-04})"],
    ),
    "hour_with_flag": make_date_case(["%d/%m/%Y %-H:%M"], "01/02/2024 9:30", ['("2024-02-01 09:30:00")']),
    "format_in_brackets": make_date_case(["[%d/%m/%Y]"], "[01/02/2024]", ['("2024-02-01 00:00:00")']),
    "date_arrays": Case(
        "days date[]",
        {"a.csv": 'days\n"[0:1]={2024-03-04,NULL}"\n{}\n', "b.jsonl": '{"days": ["2024-05-06"]}'},
        ["--date-format=%Y-%d-%m"],
        ['("[0:1]={2024-04-03,NULL}")', "({2024-06-05})", "({})"],
    ),
    "wrong_byte_order": Case("id int", {"a.csv": "K\0\n\0\0N\n\0"}, ["--encoding=utf-16be", "--columns=id"], "order"),
    "shift_jis_escapes": Case(
        "a text, b text", {"a": "a\tb\n\\N\t~\n"}, ["--format=text", "--encoding=sjis"], ["(,~)"]
    ),
    "empty_null_text": Case("a text, b text", {"a.csv": "a,b\n,x\n"}, ["--null="], ["(,x)"]),
    "empty_label": Case("id int", {"a.csv": "id\n1\n"}, ["--label", ""], "--label: the value is empty"),
    "empty_since": Case("id int", {"a.csv": "id\n1\n"}, ["--since", ""], "--since: the value is empty"),
    "ignored_name_in_brackets": Case("id int", {"a.csv": "id,[v]\n1,2\n"}, ["--ignore-column", "[v]"], ["(1)"]),
    "typed_parquet_values": Case(
        "day date, day_text date, price numeric, price_text numeric",
        {"a.parquet": "SELECT DATE '2024-01-02' AS day, '2024-02-01' AS day_text, 2.5 AS price, '2,5' AS price_text"},
        ["--date-format=%Y-%d-%m", "--decimal-comma"],
        ["(2024-01-02,2024-01-02,2.5,2.5)"],
    ),
    "typed_json_number": Case(
        "a numeric", {"a.jsonl": '{"a":1.5}\n{"a":"2,5"}'}, ["--decimal-comma"], ["(1.5)", "(2.5)"]
    ),
    "decimal_comma_in_arrays": Case(
        "a numeric[]",
        {
            "a.csv": 'a\n"{""1,5"",2,NULL}"\n',
            "b.jsonl": '{"a": [[3.5], ["4,5"]]}',
            "c.parquet": "SELECT ['5,5'] AS a",
            "d.parquet": "SELECT [6.5] AS a",
        },
        ["--decimal-comma"],
        ['("{1.5,2,NULL}")', '("{{3.5},{4.5}}")', "({5.5})", "({6.5})"],
    ),
    "point_in_array": Case("a float8[]", {"a.csv": "a\n{1.500}\n"}, ["--decimal-comma"], "cannot have a point"),
    "json_number_as_interval": Case("a interval", {"a.jsonl": '{"a": 3600000}'}, [], "has no unit"),
    "json_numbers_as_intervals": Case("a interval[]", {"a.jsonl": '{"a": [-1.5]}'}, [], "has no unit"),
    "json_durations": Case(
        "a interval, b interval[]",
        {"a.jsonl": '{"a": "-PT3600.5S", "b": ["-P1M2DT3H", "90", null]}\n{"a": "90"}'},
        [],
        ['(-01:00:00.5,"{""-1 mons -2 days -03:00:00"",00:01:30,NULL}")', "(00:01:30,)"],
    ),
    "json_array_elements": Case(
        "a text[], b float8[]", {"a.jsonl": '{"a": [ 1e2 ], "b": [-0.0]}'}, [], ["({1e2},{-0})"]
    ),
    "trimmed_csv_null": Case("a text, b text", {"a.csv": 'a,b\n NA, "NA"\n'}, ["--trim", "--null=NA"], ["(,NA)"]),
    "trimmed_text_null": Case(
        "a text, b text", {"a": "a\tb\n \\N\t \\\\N\n"}, ["--trim", "--format=text"], ['(,"\\\\N")']
    ),
    "trimmed_json_string": Case("a text", {"a.jsonl": '{"a": " "}'}, ["--trim"], ['("")']),
    "parquet_string_like_null": Case("a text", {"a.parquet": "SELECT '\\N' AS a"}, ["--force-null"], ['("\\\\N")']),
    "ignored_name_in_other_case": Case(
        "id serial, a text", {"a.csv": "ID,A\n7,x\n"}, ["--ignore-column=id"], ["(1,x)"]
    ),
    "ignored_name_beside_other_case": Case("id int", {"a.csv": "ID,id\n7,8\n"}, ["--ignore-column=ID"], ["(8)"]),
    "ignored_name_of_another_file": Case(
        "id int", {"a.csv": "ID,id\n7,8\n", "b.csv": "id\n9\n"}, ["--ignore-column=ID"], ["(8)", "(9)"]
    ),
    "json_keys_of_another_file": Case(
        "id int, status text DEFAULT 'new'",
        {"a.jsonl": '{"id":1}', "b.jsonl": '{"id":2,"status":"paid"}', "c.jsonl": ""},
        [],
        ["(1,)", "(2,paid)"],
    ),
    "late_json_key_of_a_refresh": Case(
        "id int PRIMARY KEY, note text, day date",
        {
            "a.jsonl": '{"id": 3}',
            "b.jsonl": FIRST_MEBIBYTE + '{"id": 2, "NOTE": "a"}\n' + FIRST_MEBIBYTE + '{"id": 4, "day": null}',
        },
        ["--on-conflict=replace", "--duplicates=last"],
        ["(1,,)", "(2,a,)", "(3,,)", "(4,,)"],
    ),
    "absent_json_key_of_a_refresh": Case(
        "id int PRIMARY KEY, note text",
        {"a.jsonl": FIRST_MEBIBYTE + '{"id": 2}'},
        ["--on-conflict=replace"],
        'lacks column "note"',
    ),
    "late_json_keys": Case(
        "id int, note text, secret text",
        {"a.jsonl": FIRST_MEBIBYTE + '{"id": 2, "NOTE": "a", "debug": 1, "secret": "b"}'},
        ["--ignore-column=debug", "--ignore-column=secret"],
        ["(1,,)", "(2,a,)"],
    ),
    "check_with_conversions": Case(
        "a text CHECK (to_date(a, 'DD.MM.YYYY') > '2024-01-31' AND row_to_json(ROW(to_json(a))) IS NOT NULL)",
        {"a.csv": "a\n01.02.2024\n02.01.2024\n"},
        [],
        "line 3: new row for relation",
    ),
    "header_like_parquet": Case("parent text", {"a.csv": "PARENT\nSPARE"}, [], ["(SPARE)"]),
    "table_without_columns": Case("", {"a.csv": "\n\n"}, [], ["()"]),
    "header_without_names": Case("a int, b int", {"a.csv": ",\n1,2\n3,4\n"}, ["--columns=a,b"], "--skip-lines 1"),
    "empty_part": Case("id int", {"a.csv": "", "b.csv": "id\n1\n"}, [], ["(1)"]),
    "only_empty_parts": Case("id int", {"a.csv": "", "b.csv": ""}, [], "a.csv, line 1: no header line"),
    "empty_part_of_replacement": Case(
        "id int", {"a.csv": "", "b.csv": "id\n1\n"}, ["--mode=replace-table"], "no header"
    ),
    "allowed_empty_part": Case(
        "id int", {"a.csv": "", "b.csv": "id\n1\n"}, ["--mode=replace-table", "--allow-empty"], ["(1)"]
    ),
    "whole_decimals": Case(
        "a bigint, b int, c int[], d numeric",
        {"a.parquet": "SELECT -9007199254740993::decimal(38, 10) a, 0::decimal(4, 2) b, [10.0] c, 10.0 d"},
        [],
        ["(-9007199254740993,0,{10},10.0)"],
    ),
    "fractional_decimal": Case("a int", {"a.parquet": "SELECT 1.01 a"}, [], 'value "1.01"'),
    "base64_values": Case(
        "a bytea, b bytea[]",
        {"a.jsonl": '{"a": "APoRgA==", "b": ["_w", null]}'},
        ["--binary-format=base64"],
        [r"""("\\x00fa1180","{""\\\\xff"",NULL}")"""],
    ),
    "invalid_base64": Case(
        "a bytea", {"a.csv": "a\n$$\n"}, ["--binary-format=base64"], "does not match --binary-format"
    ),
    "hex_values": Case("a bytea", {"a.csv": "a\n00fA\n0x00FA\n\\x00fa\n"}, ["--binary-format=hex"], [r'("\\x00fa")']),
    "invalid_hex": Case("a bytea", {"a.csv": "a\n0g\n"}, ["--binary-format=hex"], 'line 2: column "a"'),
    "only_blank_lines": Case("a text", {"a.csv": "\n\n"}, [], "no header line"),
}


@pytest.mark.parametrize("name", CASES)
def test_input_is_read_exactly_or_refused(cluster, tmp_path, monkeypatch, name):
    case = CASES[name]
    monkeypatch.chdir(tmp_path)
    for file_name, contents in case.files.items():
        path = tmp_path / file_name
        path.parent.mkdir(parents=True, exist_ok=True)
        if path.suffix == ".parquet":
            write_parquet(path, contents)
        else:
            path.write_text(contents)
    arguments = ["--table", name, *case.options, *case.files]
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {name} ({case.columns})")
        if isinstance(case.expected, str):
            assert case.expected in run_failing_load(cluster, *arguments)
        else:
            run_load(cluster, *arguments)
            assert sorted({row[0] for row in primary.execute(f"SELECT {name}::text FROM {name}")}) == case.expected


def test_directory_values_are_part_of_the_key_and_of_the_label(cluster, tmp_path):
    paths = [write_csv(tmp_path / f"day={day}/state=s{day}/a.csv", [[1]], ["id"]) for day in (1, 2)]
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE moves (day int, id int, state text, PRIMARY KEY (day, id))")
        primary.execute("INSERT INTO moves VALUES (1, 1, 'old'), (2, 1, 'old')")
        for mode, expected_rows in [("update", [(1, 1, "s1"), (2, 1, "old")]), ("delete", [(2, 1, "old")])]:
            arguments = ["--table=moves", f"--mode={mode}", f"--label=moves-{mode}"]
            assert [run_load(cluster, *arguments, paths[0])["state"] for _ in range(2)] == [
                "published",
                "already_published",
            ]
            assert "different input" in run_failing_load(cluster, *arguments, paths[1])
            assert primary.execute("SELECT * FROM moves ORDER BY day").fetchall() == expected_rows


def test_copy_on_the_scan_endpoint_reads_an_escaped_newline(cluster):
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        primary.execute("CREATE TABLE addresses (address text)")
        with scan.cursor().copy("COPY addresses FROM STDIN") as copy:
            copy.write("a\\\nb\nc\\\n\n")
        assert scan.execute("SELECT * FROM addresses ORDER BY 1").fetchall() == [("a\nb",), ("c\n",)]


@mark_known_bug("loaders list only the keys in the first MiB")
def test_a_refresh_on_workers_accepts_a_late_json_key(cluster):
    (cluster.import_directory / "late.jsonl").write_text(FIRST_MEBIBYTE + '{"id": 2, "note": "a"}')
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE late (id int PRIMARY KEY, note text)")
    options = ["--table=late", "--on-conflict=replace", "--duplicates=last", "--on-workers"]
    check_exit_code(cluster.run_command("load", *options, "late.jsonl", check=False), '"note"')


def test_a_refresh_accepts_a_json_key_after_the_first_mebibyte(cluster, tmp_path):
    (tmp_path / "a.jsonl").write_text(FIRST_MEBIBYTE + '{"id": 2, "note": "a"}')
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE sparse (id int PRIMARY KEY, note text)")
        run_load(cluster, "--table=sparse", "--on-conflict=replace", "--duplicates=last", tmp_path / "a.jsonl")
        assert primary.execute("SELECT * FROM sparse ORDER BY id").fetchall() == [(1, None), (2, "a")]


def test_a_quoted_table_name_of_an_input_may_have_an_equals_sign(cluster, tmp_path):
    (tmp_path / "a.csv").write_text("id\n1\n")
    with cluster.connect_primary() as primary:
        primary.execute('CREATE TABLE "a=b" (id int)')
    assert run_load(cluster, f'--input=public."a=b"={tmp_path}/a.csv')["rows"] == 1


@pytest.mark.parametrize("options", [[], ["--on-workers"]])
def test_a_link_without_a_target_fails_the_load(cluster, options):
    directory = cluster.import_directory / f"links_{len(options)}"
    (directory / "first").mkdir(parents=True)
    (directory / "first/a.csv").write_text("id\n1\n")
    (directory / "second").symlink_to("unmounted")
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {directory.name} (id int)")
    for pattern in ("", "*", "*/a.csv", "*/*.csv"):
        message = run_failing_load(cluster, "--table", directory.name, *options, directory / pattern)
        assert "second is a symbolic link whose target does not exist" in message


def test_a_load_fails_if_a_loader_lacks_its_import_directory(create_cluster):
    cluster = create_cluster("--loaders=2", "--scan-workers=1")
    cluster.stop()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("[ 'import' ]", "[ 'volume' ]", 1))
    cluster.import_directory.mkdir(exist_ok=True)
    (cluster.import_directory / "parts.csv").write_text("id\n1\n")
    cluster.start()
    arguments = ["--table=parts", "--on-workers", "*.csv"]
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (2)")
        for mode in ("upsert", "update", "delete", "replace-table"):
            message = run_failing_load(cluster, f"--mode={mode}", *arguments)
            assert "volume of import_directories does not exist on loader-1" in message
        assert primary.execute("SELECT id FROM parts").fetchall() == [(2,)]
        (cluster.directory / "volume").mkdir()
        assert "volume is empty on loader-1" in run_failing_load(cluster, "--mode=replace-table", *arguments)
        (cluster.directory / "volume/.keep").touch()
        run_load(cluster, "--mode=replace-table", *arguments)
        assert primary.execute("SELECT id FROM parts").fetchall() == [(1,)]


def test_the_path_of_an_import_directory_is_not_a_pattern(create_cluster):
    cluster = create_cluster("--loaders=2", "--scan-workers=0")
    cluster.stop()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("[ 'import' ]", "[ 'a*/b[eu]' ]", 1))
    write_csv(cluster.import_directory / "us.csv", [[1]], ["id"])
    write_csv(cluster.directory / "a*/b[eu]/eu.csv", [[2]], ["id"])
    cluster.start()
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (id int PRIMARY KEY)")
    arguments = ["--table=parts", "--mode=replace-table", "--on-workers"]
    assert run_load(cluster, *arguments, "*.csv")["rows"] == 2
    assert run_load(cluster, *arguments, cluster.directory / "a*/b[eu]/*.csv")["rows"] == 1


def test_replace_table_fails_if_one_of_several_volumes_may_be_unmounted(create_cluster):
    cluster = create_cluster("--loaders=1", "--scan-workers=1")
    cluster.stop()
    cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("[ 'import' ]", "[ 'first', 'second' ]"))
    cluster.start()
    first, second = cluster.directory / "first", cluster.directory / "second"
    (first / "night").mkdir(parents=True)
    (first / "night/a.csv").write_text("id\n1\n")
    arguments = [cluster, "--table=parts", "--mode=replace-table", "--on-workers"]
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (id int PRIMARY KEY); INSERT INTO parts VALUES (2)")
        assert "second of import_directories does not exist" in run_failing_load(*arguments, "night")
        for mount_point in (second, second / "night"):
            mount_point.mkdir()
            for pattern in (".", "night", "night/", "night/a.csv", "night/*.csv", "*/a.csv"):
                assert f"{mount_point} is empty" in run_failing_load(*arguments, pattern)
        assert primary.execute("TABLE parts").fetchall() == [(2,)]
        assert run_load(*arguments, first / "night")["rows"] == 1
        (second / "night").rename(second / "unrelated")
        assert run_load(*arguments, "night")["rows"] == 1


def test_an_older_cluster_file_misses_no_import_directory(create_cluster):
    cluster = create_cluster("--loaders=2", "--scan-workers=1")
    cluster.stop()
    older_configuration = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(older_configuration.replace("[ 'import' ]", "[ 'volume' ]", 1))
    cluster.start()
    cluster.cluster_file.write_text(older_configuration)
    for name in ("import", "volume"):
        write_csv(cluster.directory / name / f"{name}.csv", [[name]], ["name"])
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (name text)")
    assert run_load(cluster, "--table=parts", "--on-workers", "*.csv")["rows"] == 2


@pytest.mark.parametrize("restarts_other_loader", [False, True])
def test_a_load_fails_if_only_a_dead_loader_knew_its_import_directory(create_cluster, restarts_other_loader):
    cluster = create_cluster("--loaders=2", "--scan-workers=1")
    older_file = shutil.copy(cluster.cluster_file, cluster.directory / "older.toml")
    write_csv(cluster.import_directory / "a.csv", [[1]], ["id"])
    command = [cluster.executable, "load", "--cluster", older_file, "--table=parts", "--on-workers", "*.csv"]
    cluster.kill_node("loader-1")
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (id int)")
        assert "does not respond" not in run_program(*command, "--mode=replace-table").stderr
        primary.execute("INSERT INTO parts VALUES (2)")
        cluster.cluster_file.write_text(cluster.cluster_file.read_text().replace("[ 'import' ]", "[ 'volume' ]", 1))
        if restarts_other_loader:
            cluster.kill_node("loader-2")
            cluster.start_node("loader-2")
            shutil.copy(older_file, cluster.cluster_file)
        for mode in ("upsert", "replace-table"):
            result = run_program(*command, f"--mode={mode}", check=False)
            assert result.returncode == 75 and "loader-1 does not respond" in result.stderr
        assert primary.execute("SELECT id FROM parts ORDER BY id").fetchall() == [(1,), (2,)]


def test_imported_files_are_ordered_by_name_and_copies_load_once(create_cluster):
    cluster = create_cluster("--loaders=2", "--scan-workers=1")
    cluster.stop()
    configuration = cluster.cluster_file.read_text()
    cluster.cluster_file.write_text(configuration.replace("[ 'import' ]", "[ 'first', 'second' ]", 1))
    for number, directory in enumerate(("import", "second", "first")):
        (cluster.directory / directory / "parts").mkdir(parents=True)
        (cluster.directory / directory / f"parts/{number}.csv").write_text(f"part\n{number}\n")
        (cluster.directory / directory / "parts/3.csv").write_text("part\n3\n")
    cluster.start()
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE parts (id serial, part int)")
        run_load(cluster, "--table=parts", "--on-workers", "parts")
        assert primary.execute("SELECT part FROM parts ORDER BY id").fetchall() == [(0,), (1,), (2,), (3,)]
        # The files differ only outside the samples of their hash.
        for directory, part in (("first", 4), ("second", 5)):
            path = cluster.directory / directory / "large.csv"
            path.write_text("part\n" + "0\n" * 10_000 + f"{part}\n" + ("0" * 99 + "\n") * 50_000)
            os.utime(path, (1, 1))
        assert "different versions" in run_failing_load(cluster, "--table=parts", "--on-workers", "large.csv")


def test_the_files_of_a_delta_table_load_only_if_they_are_named_as_current(cluster, tmp_path):
    path = write_csv(tmp_path / "events" / "part-0.csv", [[1]], ["id"])
    (path.parent / "_delta_log").mkdir()
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE delta_events (id int)")
    arguments = [cluster, "--table=delta_events", "--current-table-files"]
    for pattern in (tmp_path, path.parent / "*.csv"):
        assert "Delta Lake" in run_failing_load(*arguments, pattern)
    assert run_load(*arguments, path)["rows"] == 1


def test_an_import_directory_inside_a_delta_table_is_refused(create_cluster):
    cluster = create_cluster("--loaders=1", "--scan-workers=0")
    write_csv(cluster.import_directory / "a.csv", [[1]], ["id"])
    (cluster.import_directory.parent / "_delta_log").mkdir()
    with cluster.connect_primary() as connection:
        connection.execute("CREATE TABLE events (id int)")
    assert "Delta Lake" in run_failing_load(cluster, "--table=events", "--on-workers", "a.csv")


NESTED_FILES = ["a.csv", "x/a.csv", "x/y/a.csv", "z.csv", ".staging/a.csv"]
JOB_FILES = ["a.csv", "_temporary/0/task_1/a.csv"]
STAGED_FILES = ["_a.csv", "_day=1/a.csv", "x/a.csv", "_tmp.1/b.csv"]
DELTA_FILES = ["day=1/hour=2/a.csv", "_delta_log/0.json", "_export/a.csv"]
# The files, a pattern, and the indexes of the loaded files in their order or a part of the error.
PATTERN_CASES = {
    "recursive": (NESTED_FILES, "**/*.csv", [0, 1, 2, 3]),
    "recursive_directories": (NESTED_FILES, "**/**/*", [0, 1, 2, 3]),
    "recursive_before_name": (NESTED_FILES, "**/y/a.csv", [2]),
    "recursive_inside_name": (NESTED_FILES, "**.csv", "**.csv is ambiguous"),
    "job_directory": (JOB_FILES, "", [0]),
    "job_files": (JOB_FILES, "*.csv", [0]),
    "job_wildcard": (JOB_FILES, "*", "uncommitted output"),
    "job_recursive": (JOB_FILES, "**/*.csv", "uncommitted output"),
    "job_expanded_by_shell": (JOB_FILES, "_temporary", "uncommitted output"),
    "staged_wildcard": (STAGED_FILES, "*/*.csv", "uncommitted output"),
    "staged_without_match": (STAGED_FILES, "*/a.csv", [1, 2]),
    "staged_by_underscore": (STAGED_FILES, "_*", [0, 1, 3]),
    "underscore_file": (STAGED_FILES, "*.csv", [0]),
    "delta_partition": (DELTA_FILES, "day=1/hour=2", "Delta Lake"),
    "delta_partitions": (DELTA_FILES, "day=*", "Delta Lake"),
    "delta_recursive": (DELTA_FILES, "day=1/**/*.csv", "Delta Lake"),
    "delta_wildcard": (DELTA_FILES, "*/*/*.csv", "Delta Lake"),
    "delta_expanded_by_shell": (DELTA_FILES, DELTA_FILES[0], "Delta Lake"),
    "iceberg_wildcard": (["data/a.csv", "metadata/1.metadata.json.gz", "metadata/1.avro"], "data/*", "Iceberg"),
    "delta_export": (DELTA_FILES, "_export", [2]),
    "hudi": (["x/a.csv", ".hoodie/hoodie.properties"], "", "Hudi"),
    "iceberg": (["data/a.csv", "metadata/v1.metadata.json", "metadata/snap-1.avro"], "data", "Iceberg"),
    "other_metadata": (["data/a.csv", "metadata/a.metadata.json"], "data", [0]),
    "spark_streaming": (["a.csv", "_spark_metadata/0"], "", "Spark Structured Streaming"),
}


@pytest.mark.parametrize("options", [[], ["--on-workers"]], ids=["local", "on_workers"])
@pytest.mark.parametrize("name", PATTERN_CASES)
def test_a_pattern_loads_exactly_the_committed_files_or_is_refused(cluster, name, options):
    file_names, pattern, expected = PATTERN_CASES[name]
    table = f"pattern_{name}_{len(options)}"
    for index, file_name in enumerate(file_names):
        write_csv(cluster.import_directory / table / file_name, [[index]], ["file_index"])
    arguments = ["--table", table, *options, cluster.import_directory / table / pattern]
    with cluster.connect_primary() as primary:
        primary.execute(f"CREATE TABLE {table} (id serial, file_index int)")
        if isinstance(expected, str):
            assert expected in run_failing_load(cluster, *arguments)
        else:
            run_load(cluster, *arguments)
            assert [row[0] for row in primary.execute(f"SELECT file_index FROM {table} ORDER BY id")] == expected


def test_a_lone_recursive_wildcard_loads_the_working_directory(cluster, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    write_csv(tmp_path / "x/a.csv", [[1]], ["id"])
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE working_directory (id int)")
    assert run_load(cluster, "--table=working_directory", "**")["rows"] == 1


@mark_known_bug("only the hours of this offset are recognized")
def test_a_fractional_literal_offset_is_accepted_with_its_time_zone(cluster):
    with cluster.connect_primary() as primary:
        primary.execute("CREATE TABLE fractional_offset (at timestamptz)")
    options = ["--table=fractional_offset", "--date-format=%F UTC+5.5", "--time-zone=Asia/Kolkata"]
    result = cluster.run_command("load", *options, "-", input="at\n2024-02-01 UTC+5.5\n", check=False)
    check_exit_code(result, "may be a time zone")
