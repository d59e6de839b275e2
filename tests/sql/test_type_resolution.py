"""Every operator and function, on every combination of argument types, matches PostgreSQL or is refused."""

import itertools

import pytest
from support.sql_results import run_simple_query

ARGUMENTS = [
    *["NULL", "'3'", "true", "2::smallint", "-7", "5::bigint", "-2.50", "1.5::real", "0.1::float8"],
    *["'day'::text", "'a'::varchar", "'a '::bpchar", "'ab'::bytea", "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'::uuid"],
    *["date '2024-02-29'", "timestamp '2024-01-31 10:20:30.5'", "timestamptz '1999-12-31 23:00+00'"],
    *["interval '1 month -3 days 04:05:06'", "'[1]'::jsonb"],
]
OPERATORS = "+ - * / % ^ & | # || = <> < >= LIKE ILIKE AND".split() + ["IS DISTINCT FROM"]
UNARY_FUNCTIONS = """- + abs sign round trunc floor ceil sqrt exp ln length char_length octet_length lower upper reverse
    btrim concat to_timestamp count sum avg min max bool_and""".split()
BINARY_FUNCTIONS = """coalesce nullif greatest least mod round power left right repeat lpad ltrim substr strpos
    concat_ws date_part date_trunc timezone""".split()
TYPES = (
    "boolean smallint bigint numeric(3,1) real float8 text varchar(2) char(4) bytea uuid date timestamp jsonb".split()
)
TEMPLATES = [
    *(f"({{}}) {operator} ({{}})" for operator in OPERATORS),
    *(f"{function}({{}})" for function in UNARY_FUNCTIONS),
    *(f"{function}({{}}, {{}})" for function in BINARY_FUNCTIONS),
    *(f"({{}})::{type_name}" for type_name in TYPES),
    "({}) IN ({}, NULL)",
    "CASE WHEN random() < 2 THEN {} ELSE {} END",
]


@pytest.mark.parametrize("template", TEMPLATES)
def test_expression_matches_postgres_or_is_refused(cluster, postgres, template):
    differences = []
    match_count = 0
    with postgres.connect() as reference, cluster.connect_primary() as connection:
        for arguments in itertools.product(ARGUMENTS, repeat=template.count("{}")):
            statement = f"SELECT {template.format(*arguments)}"
            expected, actual = run_simple_query(reference, statement), run_simple_query(connection, statement)
            if actual == expected:
                match_count += expected.sqlstate is None
            elif actual.sqlstate != "0A000":
                differences.append(f"{statement}: expected {expected}, actual {actual}")
    assert not differences, "\n".join(differences)
    assert match_count > 0
