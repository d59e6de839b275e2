"""Records what PostgreSQL returns for the cases that postgres_results_test.cc replays.

Usage: record_postgres_results.py CONNECTION_STRING [RANDOM_CASE_COUNT] > postgres_results.jsonl

Each line is [time zone, operation, type, text, second type, second text, expected]. expected is a SQLSTATE, or the
result's text and its binary form in hexadecimal.
"""

import json
import random
import struct
import sys

import psycopg
from psycopg import sql

# The inputs of each type, separated by "|".
INPUTS = {
    "bool": "t|TRUE| yes |n|on|of|o|0|1|10||truee",
    "int2": "32767|32768|-32768|-32769| +7 |0x7fff|1.0",
    "int4": "2147483648|-2147483648|1_000|1__0|_1|1_|0b101|0o17|0x_ff|0x|-0x80000000||-|1 2|007",
    "int8": "9223372036854775807|9223372036854775808|-9223372036854775808|99999999999999999999999999",
    "numeric": "0|-0.00|.5|5.|.|1e3|1.50e1|1e-5|1e|+1_000.0_1|1._0|0xff|nan|-nan|1e131072|1e-16384|0e200000|"
    "10000|0.00001234|18446744073709551616|123456789012345678901234567890123456789012345.678| 1 |1 1",
    "numeric(12,2)": "1.005|-1.005|9999999999.994|9999999999.995|NaN|1e2|0.004|1e30",
    "numeric(3,-2)": "12349|99950|49",
    "numeric(2,4)": "0.00994|0.00995",
    "numeric(40,1)": "999999999999999999999999999999999999999.94|999999999999999999999999999999999999999.95",
    "float4": "1.1|1e6|999999|1e-4|1e-5|1e39|1e-50|1e-45|-inf|NaN|-0|+1",
    "float8": "0.1|1e15|999999999999999|0.0001|0.00009999|1e309|1e-400|5e-324|Infinity|+inf|| 1 |1e|+-1",
    "text": "|é漢😀| a ",
    "varchar(3)": "abc|abcd|éééé|ab   ",
    "bpchar(3)": "a|abcd|é",
    "bytea": r"\x|\x00fF|\x 01 02|\x0|\xzz|a\\b\001\377|\400|\1|é",
    "uuid": "a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11|{A0EEBC999C0B4EF8BB6D6BB9BD380A11}|"
    "a0ee-bc99-9c0b-4ef8-bb6d-6bb9-bd38-0a11|a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a1|{a0eebc999c0b4ef8bb6d6bb9bd380a11|"
    "a0-eebc999c0b4ef8bb6d6bb9bd380a11",
    "date": "2024-02-29|2023-02-29|2024-13-01|0000-01-01|0001-01-01 BC|4714-11-24 BC|4714-11-23 BC|5874897-12-31|"
    "5874898-01-01|20240131|2024/1/2|Jan 8, 1999|8 january 1999|1999-Jan-08|Fri Jan 8 1999|epoch|-infinity|"
    "2024-01-02 23:00+05|2024-01-02 25:00|2024-01|2024-1-3-01|2024-1-3+01|1999-9Jan-08|x|",
    "timestamp": "2024-01-02T03:04:05.678|2024-01-02 24:00|2024-01-02 24:00:01|2024-01-02 23:59:60|2024-01-02 3:4|"
    "2024-01-02 00:00:00.0000005|2024-01-02 00:00:59.9999995|2024-01-02 12:30 am|2024-01-02 1:30PM|"
    "2024-01-02 13:30 pm|20240102T030405|294276-12-31 23:59:59.999999|294277-01-01|infinity|2024-01-02 03:04+05|"
    "0044-03-15 12:00 BC|2024-01-02 03",
    "timestamp(2)": "2024-01-02 03:04:05.675|1999-01-02 03:04:05.675",
    "timestamptz": "2024-01-02 03:04:05+00|2024-07-02T03:04:05Z|2024-01-02 03:04-0530|2024-01-02 03:04 +5:30:15|"
    "2024-01-02 03:04+16|2024-03-10 02:30|2024-11-03 01:30|2024-07-01 12:00 europe/oslo|2024-07-01 12:00 CET|"
    "2024-07-01 12:00 PST|2024-07-01 12:00 No/Where|2024-07-01 12:00 nowhere|1800-01-01|9999-07-01|epoch|"
    "2024-07-01 12:00 UTC+2|0044-03-15 12:00+00 BC",
    "interval": "0|1 day|-1 days +2 hours|1 year 2 mons 3 days 04:05:06.7|1.5 years|1.75 months|1.5 weeks|-1 -02:03|"
    "@ 1 min 2s ago|1-2|1:2.5|100:00|1:60|P1Y2M3DT4H5M6.5S|PT-1.5H|1 day 2 days|1 parsec|3000000000 days|1 2|",
    "jsonb": r'{"b":1,"aa":2,"a":[1.50,1e2,-0],"b":{"z":null,"y":true}}| [ ] |{}|"\u00e9\ud83d\ude00\n\u0001\/"|'
    r'"\u0000"|"\ud83d"|"\x"|[1,]|{"a"}|{"a":1,}|01|1.|-|tru|truex|[1 2]||{"\"":1,"#":2}',
}

CASTS = [
    ("numeric", "int2 int8 float4 float8 text", "2.5|-2.5|32767.5|NaN|1e40|0.1"),
    ("float8", "int4 int8 float4 numeric numeric(5,2)", "2.5|3.5|NaN|1e300|1e-300|0.1234567890123456789"),
    ("float4", "numeric float8", "0.1|1234567.8"),
    ("int8", "int4 float4 numeric(3,1) bool varchar(2)", "16777217|-9223372036854775808|5"),
    ("int4", "bool", "0|7"),
    ("bool", "int4 text bpchar(5) int8", "t"),
    ("bpchar(4)", "text varchar int4", "12"),
    ("date", "timestamp timestamptz text", "2024-03-10|infinity|300000-01-01"),
    ("timestamp", "date timestamptz", "1999-12-31 23:00|-infinity"),
    ("timestamptz", "date timestamp text", "2024-01-01 02:00+00"),
    ("jsonb", "bool int4 numeric text", 'true|1.5|"1"|[1]'),
]

ORDERED_VALUES = {
    "jsonb": 'null|[]|"a\\n"|"a b"|1.0|1|10|2|false|true|[[]]|[1]|[1.0]|[0,"],"]|{}|{"aa":1}|{"b":1}',
    "float8": "NaN|inf|0|-0",
    "interval": "1 mon|30 days|721 hours",
    "bpchar": "a|a  |a\t",
}


def generate_numeric(generator):
    digits = str(generator.getrandbits(generator.choice([3, 20, 62, 64, 126, 128, 200])))
    return f"{generator.choice('+-')}{digits}e-{generator.choice([0, 0, 1, 2, 7, 20, 45])}"


def generate_timestamp(generator):
    date = f"{generator.randint(1970, 2100)}-{generator.randint(1, 12):02}-{generator.randint(1, 31):02}"
    return f"{date} {generator.randint(0, 23)}:{generator.randint(0, 59)}:{generator.uniform(0, 59):.7f}"


def generate_interval(generator):
    return " ".join(f"{generator.uniform(-50, 50):.2f} {unit}" for unit in ("months", "days", "hours"))


def generate_random_cases(generator):
    for operation in ("+", "-", "*", "/", "%", "compare"):
        yield operation, "numeric", generate_numeric(generator), "numeric", generate_numeric(generator)
    yield "round", "numeric", generate_numeric(generator), "int4", str(generator.randint(-45, 45))
    yield "cast", "unknown", generate_numeric(generator), "numeric(18,4)", ""
    yield "cast", "unknown", generate_timestamp(generator), "timestamptz", ""
    # Magnitudes below 1 have no shortest form that lies exactly between two doubles.
    yield "cast", "unknown", repr(struct.unpack("d", struct.pack("Q", generator.getrandbits(62)))[0]), "float8", ""
    yield "+", "timestamptz", generate_timestamp(generator), "interval", generate_interval(generator)
    yield "-", "timestamptz", generate_timestamp(generator), "timestamptz", generate_timestamp(generator)
    yield generator.choice("*/"), "interval", generate_interval(generator), "float8", f"{generator.uniform(-9, 9):.3f}"


def generate_cases(random_case_count):
    for type_name, texts in INPUTS.items():
        yield from (("cast", "unknown", text, type_name, "") for text in texts.split("|"))
    for source, targets, texts in CASTS:
        yield from (("cast", source, text, target, "") for target in targets.split() for text in texts.split("|"))
    for type_name, joined_texts in ORDERED_VALUES.items():
        texts = joined_texts.split("|")
        for index, left in enumerate(texts):
            yield from (("compare", type_name, left, type_name, right) for right in texts[index + 1 : index + 4])
    generator = random.Random(1)
    for _ in range(random_case_count):
        yield from generate_random_cases(generator)


def build_expression(operation, first_type, first_text, second_type, second_text):
    first = f"{sql.quote(first_text)}::{first_type}"
    second = f"{sql.quote(second_text)}::{second_type}"
    if operation == "cast":
        return f"{first}::{second_type}"
    if operation == "round":
        return f"round({first}, {second})"
    if operation == "compare":
        return f"({first} > {second})::int4 - ({first} < {second})::int4"
    return f"{first} {operation} {second}"


def evaluate_expression(connection, expression):
    query = f"SELECT {expression}".encode()
    text, binary = (connection.pgconn.exec_params(query, [], result_format=code) for code in (0, 1))
    if sqlstate := text.error_field(psycopg.pq.DiagnosticField.SQLSTATE):
        return sqlstate.decode()
    return [text.get_value(0, 0).decode(), binary.get_value(0, 0).hex()]


def main():
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        for case in generate_cases(int(sys.argv[2]) if len(sys.argv) > 2 else 15):
            for time_zone in ("UTC", "America/New_York") if "timestamptz" in case else ("UTC",):
                connection.execute(f"SET TimeZone = '{time_zone}'")
                expected = evaluate_expression(connection, build_expression(*case))
                print(json.dumps([time_zone, *case, expected], ensure_ascii=False))


if __name__ == "__main__":
    main()
