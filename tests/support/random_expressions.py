"""Seeded generators of scalar expressions over the table `samples`, which has one column for each type."""

import dataclasses

UNITS = """microseconds ms second minutes hour day week month quarter year decade century millennium timezone
    timezone_hour timezone_minute dow isodow doy isoyear julian epoch fortnight""".split()
ZONES = ["UTC", "America/New_York", "asia/kolkata", "CET", "pst", "UTC+3", "+02:30", "-05", "Nowhere"]
DAYS = [
    "2024-02-29",
    "2021-01-03",
    "1999-12-31",
    "2000-01-01",
    "2024-03-10",
    "2024-11-03",
    "1901-06-15",
    "0044-03-15 BC",
]
TIMES = ["00:00", "01:30", "02:30:00.5", "12:00:59.999999", "13:04:05.012345", "23:59:59"]
TIMESTAMPS = [f"{day} {time}" for day in DAYS for time in TIMES] + ["infinity", "-infinity"]
NUMBERS = ["0", "1", "-1", "2", "0.5", "-0.50", "0.049", "2.5", "10", "99.995", "-1234.5678", "1e10", "1e-7", "NaN"]
STRINGS = [
    "",
    "a",
    "b",
    "0",
    "1",
    "-1",
    ",",
    "a,b,,c",
    "ab ",
    " Hello wORLD",
    "äö€𝄞a",
    "it's",
    'a"b\\c',
    "select",
    "1.5",
]
DOCUMENTS = [
    *[
        "null",
        "true",
        "1",
        "1.0",
        '"a"',
        '"a\\"b\\\\c"',
        "[]",
        "{}",
        '["a"]',
        '{"a": 1}',
        '{"a": {"b": null}}',
        "[[1]]",
    ],
    *[
        '[1.00, "a", null, [1, 2], {"a": 1, "b": null}]',
        ' {"b" : [0, "b"], "a": 0, "a": {"b": null, "1": 1e2}, "": "\\u00e4"}',
    ],
]
SCALAR_VALUES = {
    "bool": ["t", "f"],
    "int2": ["0", "1", "-3", "32767", "-32768"],
    "int4": ["0", "1", "1", "2", "2", "3", "-1", "-2", "7", "12", "65", "2024", "2147483647", "-2147483648"],
    "int8": ["0", "6", "-15", "4294967296", "9223372036854775807", "-9223372036854775808"],
    "numeric": NUMBERS,
    "float4": NUMBERS,
    "float8": [*NUMBERS, "Infinity", "-Infinity", "1e300"],
    "text": STRINGS,
    "bpchar": STRINGS,
    "name": STRINGS,
    "char": ["", "a", "r"],
    "oid": ["0", "7", "4000000000"],
    "bytea": ["", "a", "abc", "\\x00ff5c", "x" * 57, "y" * 130],
    "uuid": ["a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11", "00000000-0000-0000-0000-000000000001"],
    "date": [*DAYS, "infinity"],
    "time": [*TIMES, "24:00"],
    "timestamp": TIMESTAMPS,
    "timestamptz": TIMESTAMPS,
    "interval": [
        "0",
        "1 day",
        "24 hours",
        "15 min",
        "-1.5 s",
        "1 mon -1 hour",
        "-14 mons 45 days 50:06:07.89",
        "123 years",
    ],
    "json": DOCUMENTS,
    "jsonb": DOCUMENTS,
}
ARRAY_VALUES = {
    "_int4": ["{}", "{1}", "{2,1}", "{1,2,NULL,2}", "[0:1]={2,1}", "{{1,2},{3,7}}", "{1,2,3,1,2,3,1,2,3,7}"],
    "_text": [
        "{}",
        "{a}",
        "{b}",
        "{a,b}",
        "{b,-1}",
        "{b,5}",
        "{1}",
        "{-9}",
        "{3,0}",
        "{4,c}",
        "{a,NULL}",
        '{{a},{" "}}',
    ],
    "_numeric": ["{}", "{1.0,2}", "{1,2.00}", "{NaN,NULL,0.5}"],
    "_float8": ["{0,NaN}", "{-0,NaN}", "{1}"],
    "_interval": ["{1 day}", "{24 hours,NULL}"],
    "_timestamptz": ["{2024-03-10 01:30,infinity}", "{}"],
    "_jsonb": ['{1,"{\\"a\\": 1}"}', "{1.0}"],
}
VALUES = SCALAR_VALUES | ARRAY_VALUES
SAMPLE_ROW_COUNT = 40
# The texts that are meaningful as a parameter, by function name and parameter index.
KEYWORD_ARGUMENTS = {
    **dict.fromkeys([("extract", 0), ("date_part", 0), ("date_trunc", 0)], UNITS),
    **dict.fromkeys([("timezone", 0), ("date_trunc", 2), ("make_timestamptz", 6)], ZONES),
    **dict.fromkeys([("encode", 1), ("decode", 1)], ("hex", "base64", "ESCAPE", "rot13")),
    **dict.fromkeys([("convert_from", 1), ("convert_to", 1)], ("UTF8",)),
    ("decode", 0): ["", "00ff", "YWJj", "YQ==", "YQ", "a\\\\b\\001", "\\x00", "0g"],
    ("substring", 2): ["", "a"],
    ("format", 0): ["%s", "%L|%1$I", "%5s|%%", "%-5L.", "%2$s", "%0$s", "%*1$s", "%d", "%"],
}
POLYMORPHIC_TYPES = {
    **dict.fromkeys(["any", "anyelement", "anynonarray", "anycompatible"], "{}"),
    **dict.fromkeys(["anyarray", "anycompatiblearray"], "_{}"),
}
# Their results depend on the server, can exceed the size limit of a value, or can be invalid text.
EXCLUDED_FUNCTIONS = "^(pg_|has_|to_reg|current_|obj_|col_|shobj_|format_type|oidvectortypes|repeat|[lr]pad|(bp)?char$)"
SIGNATURE_QUERY = """
    SELECT name, is_operator, (SELECT typname FROM pg_type WHERE oid = result),
           ARRAY(SELECT typname FROM unnest(types) WITH ORDINALITY u (oid, n) JOIN pg_type USING (oid) ORDER BY n)
    FROM (SELECT proname, false, prorettype, CASE WHEN provariadic = 0 THEN proargtypes::oid[]
                                                  ELSE trim_array(proargtypes::oid[], 1) || provariadic END
          FROM pg_proc WHERE prokind = 'f' AND NOT proretset AND provolatile <> 'v' AND pronargs > 0
                             AND pronamespace = 'pg_catalog'::regnamespace AND proname !~ %s
          UNION ALL SELECT oprname, true, oprresult, array_remove(ARRAY[oprleft, oprright], 0) FROM pg_operator
    ) s (name, is_operator, result, types) ORDER BY 1, 4"""


@dataclasses.dataclass
class Signature:
    name: str
    is_operator: bool
    result_type: str
    parameter_types: list

    def write_call(self, arguments):
        if self.is_operator:
            return f"({' '.join([*arguments[:-1], self.name, arguments[-1]])})"
        return f'"{self.name}"({", ".join(arguments)})'


def list_signatures(reference):
    """PostgreSQL's functions and operators whose parameters have the types of VALUES."""
    signatures = []
    for name, is_operator, result_type, parameter_types in reference.execute(SIGNATURE_QUERY, [EXCLUDED_FUNCTIONS]):
        is_polymorphic = not POLYMORPHIC_TYPES.keys().isdisjoint(parameter_types)
        for array_type in ARRAY_VALUES if is_polymorphic else [""]:
            types = [
                POLYMORPHIC_TYPES.get(name, name).format(array_type[1:]) for name in [result_type, *parameter_types]
            ]
            if VALUES.keys() >= set(types):
                signatures.append(Signature(name, is_operator, types[0], types[1:]))
    return signatures


def quote_literal(text):
    return "'" + text.replace("'", "''") + "'"


def generate_constant(generator, type_name, is_nullable=True):
    literal = (
        "NULL" if is_nullable and generator.random() < 0.04 else quote_literal(generator.choice(VALUES[type_name]))
    )
    return f'{literal}::"{type_name}"'


def generate_sample_table(generator):
    columns = ", ".join(f'sample_{name} "{name}"' for name in VALUES)
    rows = ", ".join(
        f"({row_id}, {', '.join(generate_constant(generator, name) for name in VALUES)})"
        for row_id in range(SAMPLE_ROW_COUNT)
    )
    return f"CREATE TABLE samples (id int PRIMARY KEY, {columns}); INSERT INTO samples VALUES {rows}"


def generate_operand(generator, type_name, is_nullable=True):
    return f"sample_{type_name}" if generator.random() < 0.4 else generate_constant(generator, type_name, is_nullable)


def generate_call(generator, signature, signatures):
    """At most one argument is a call, so that the order of evaluation does not decide between two errors."""
    arguments = []
    nested_index = generator.randrange(4 * len(signature.parameter_types))
    if signature.result_type == "bool" and signature.parameter_types[0].startswith("int"):
        nested_index = len(signature.parameter_types)  # DuckDB solves x * c < d for x, which avoids an overflow
    for index, type_name in enumerate(signature.parameter_types):
        producers = [other for other in signatures if other.result_type == type_name] if index == nested_index else []
        if type_name == "text" and (keywords := KEYWORD_ARGUMENTS.get((signature.name, index))):
            arguments.append(quote_literal(generator.choice(keywords)))
        elif producers:
            arguments.append(generate_call(generator, generator.choice(producers), signatures))
        else:
            # PostgreSQL does not evaluate the other arguments of a strict call that has a NULL constant.
            arguments.append(generate_operand(generator, type_name, nested_index >= len(signature.parameter_types)))
    return signature.write_call(arguments)


def generate_cast(generator):
    source, target = generator.choices(list(VALUES), k=2)
    return f'{generate_operand(generator, source)}::"{target}"'


def join_choices(generator, choices, maximum_count):
    return "".join(generator.choices(choices, k=generator.randint(0, maximum_count)))


def generate_array_literal(generator):
    tokens = ["{", "}", "{a}", "},{", ",", ",", "a", "b", "NULL", '"', '"c"', " ", "\\"]
    prefix = generator.choice(["", "", "", " ", "[2]=", "[0:0][1]="])
    return f"'{prefix}{{{join_choices(generator, tokens, 5)}}}'::text[]"


def generate_pattern(generator, depth=0):
    atoms = ["a", "a", "b", "b", "c", "A", "ä", ".", ".", "[ab]", "[^a]", "\\w", "\\s", "\\D", "[[:upper:]ä]", "\\x61-"]
    quantifiers = [*[""] * 8, "*", "*", "+", "+", "?", "?", "{2}", "{1,2}", "{0}", "*?", "+?", "??", "{1,3}?"]
    pattern = ""
    for _ in range(generator.randint(1, 3)):
        if generator.random() < 0.15:
            pattern += generator.choice(["^", "$", "\\y", "|", "|", "|", "|", generator.choice("(){[*\\")])
        is_group = depth < 2 and generator.random() < 0.35
        opening = generator.choice(["(", "(", "(?:"])
        pattern += f"{opening}{generate_pattern(generator, depth + 1)})" if is_group else generator.choice(atoms)
        pattern += generator.choice(quantifiers)
    return pattern


def generate_pattern_match(generator):
    text = join_choices(generator, "aaabbbcAä \n", 9)
    similar_pattern = join_choices(generator, ["a", "b", "%", "%", "_", "(a|b)", "[a%]", "*", "+", ".", '#"', "#%"], 5)
    template = generator.choice(
        [
            *["regexp_match({0}, {1}, '{2}')"] * 4,
            "regexp_replace({0}, {1}, '<\\1|\\&\\\\\\x>', 'g{2}')",
            "regexp_replace({0}, {1}, '-', 2, 2)",
            "regexp_split_to_array({0}, {1})",
            "regexp_count({0}, {1}, 2, '{2}')",
            "regexp_instr({0}, {1}, 1, 2, 1, '{2}', 1)",
            "substring({0} FROM {1})",
            "(left(sample_text, 1) || {0}) ~* {1}",
            "{0} SIMILAR TO '{3}' ESCAPE '#'",
            "substring({0} SIMILAR '{3}' ESCAPE '#')",
        ]
    )
    flags = generator.choice(["", "", "", "i", "n", "p", "w"])
    return template.format(f"'{text}'", f"'{generate_pattern(generator)}'", flags, similar_pattern)


def generate_number_formatting(generator):
    template = generator.choice(["", "FM"]) + generator.choice(["", "", "", "S", "MI", "SG", "PL", "L", "$", '"n="'])
    template += join_choices(generator, "9999900,G", 6)
    if generator.random() < 0.7:
        template += generator.choice(".D") + join_choices(generator, "90", 4)
    template += generator.choice(["", "", "", "", "S", "MI", "PR", " %"])
    type_name = generator.choice(["numeric", "int4", "float4", "float8"])
    return f"to_char({generate_operand(generator, type_name)}, '{template}')"


def generate_datetime_formatting(generator):
    patterns = """HH HH12 HH24 MI SS MS US FF2 SSSS am P.M. Y,YYY YYYY YYY yy Y IYYY IY I BC a.d. MONTH Month mon MM Day
        DY DDD IDDD DD D ID W WW IW CC J Q RM TZ tz TZH TZM OF FM FM TM th TH FX - : "Day" T ä""".split()
    type_name = generator.choice(["timestamp", "timestamptz", "date", "interval", "time"])
    return f"to_char({generate_operand(generator, type_name)}, '{join_choices(generator, [*patterns, ' '], 4)}')"


def generate_datetime_parsing(generator):
    fields = {
        **{"YYYY": "2024 1999 0 24", "YY": "24 85 2024", "MM": "02 2 12 13", "DD": "29 7 00 31", "DDth": "1st"},
        **{
            "Mon": "feb DEC June",
            "FMMonth": "May Feb",
            "Dy": "Tue",
            "DDD": "060 366",
            "HH24": "00 13 24",
            "HH": "12 01",
        },
        **{
            "MI": "05 60",
            "SS": "9 59",
            "MS": "5 012",
            "US": "25 000001",
            "AM": "pm AM",
            "BC": "BC",
            "TZH:TZM": "-03:30 +2",
        },
    }
    del fields[generator.choice(["YYYY", "YY"])]
    text = template = ""
    for pattern in generator.sample(list(fields), generator.randint(1, 4)):
        separators = ["", "-", "-", " ", " ", "/", " - ", "x"]
        separator = generator.choice(separators)
        template += pattern + separator
        text += generator.choice(fields[pattern].split()) + generator.choice([*[separator] * 30, *separators])
    return f"{generator.choice(['to_date', 'to_timestamp'])}('{text}', '{template}')"


def mutate_text(generator, text):
    """Usually returns text unchanged, and otherwise with one character inserted, replaced or deleted."""
    if generator.random() < 0.75:
        return text
    index = generator.randrange(len(text) + 1)
    return text[:index] + generator.choice(["", *"0159 -+./:,TtzP"]) + text[index + generator.randint(0, 1) :]


def generate_datetime_input(generator):
    parts = [
        "2025-05-06 1999/1/8 2024.02.29 20250506 2025-May-06 06-May-2025 May/6/2025 2025-06-May 2025.126 2025126 "
        "J2460802 J2460802.75 May_6_2025 6_Sept_2025 2025_May_6 Tue_May_06 2025-02-30 0099-12-31 12345-01-01 "
        "2011-03-27 2014-10-26 1991-03-31 2025-11-02 2025-03-09 250506 1/2/2025 epoch -infinity",
        "07:08 7:8:9 01:30:00 02:30 23:59:60 24:00:00 12:00:00.5 07:08:09.1234565 08:09.5 T07:08:09 070809 T0708 "
        "070809.25 070809-08 99:00 256199 allballs",
        "Z UTC +05:30 -8 +0530 -01:02:03 +16 MSK IST CEST MET_DST VET LHDT Europe/Berlin america/lima us/eastern "
        "Etc/GMT+3 UTC+2 Japan Mars/Base",
        "AM PM BC AD at Friday 2025",
    ]
    type_name = generator.choice(["date", "time", "timestamp", "timestamptz", "timestamptz"])
    probabilities = [0.3 if type_name == "time" else 0.97, 0.8, 0.6, 0.3]
    words = [
        generator.choice(part.split()) for part, p in zip(parts, probabilities, strict=True) if generator.random() < p
    ]
    if generator.random() < 0.15:
        generator.shuffle(words)
    return f"'{mutate_text(generator, ' '.join(words).replace('_', ' '))}'::{type_name}"


def generate_interval_input(generator):
    numbers = "0 1 2 15 -3 1.5 -0.25 .5 0.0000005 2147483647 -2147483648 178956971 9223372036854775807".split()
    if generator.random() < 0.3:
        dates = [
            "",
            "0001-02-03",
            "00010203",
            "2",
            "1-2.5",
            "".join(generator.choice(numbers) + unit for unit in "YMWD" if generator.random() < 0.5),
        ]
        times = [
            "",
            "T04:05:06",
            "T040506.5",
            "T4:5",
            "T1e1H",
            "T" + "".join(generator.choice(numbers) + unit for unit in "HMS" if generator.random() < 0.5),
        ]
        text = "P" + generator.choice(dates) + generator.choice(times)
    else:
        units = "us microseconds ms s seconds m min h hours d days w mon months y years dec c millenniums".split()
        quantities = [f"{generator.choice(numbers)}{generator.choice(['', ' ', ' '])}{unit}" for unit in units]
        fields = [*quantities, *numbers[:6], "1-2", "-1-11", "04:05", "-4:05:06.5", "+05:06.5", "100:60", "@"]
        text = " ".join(generator.choices(fields, k=generator.randint(1, 3))) + generator.choice(["", "", "", " ago"])
    return f"'{mutate_text(generator, text)}'::interval"


SYNTAX_GENERATORS = [
    generate_datetime_input,
    generate_interval_input,
    generate_cast,
    generate_array_literal,
    generate_pattern_match,
    generate_number_formatting,
    generate_datetime_formatting,
    generate_datetime_parsing,
]
