"""Types and scalar functions give PostgreSQL's results on both endpoints, or are refused with 0A000.

SIDEDB_TEST_SEED and SIDEDB_TEST_SCALE select other random expressions, and more of them.
"""

import os
import random
from pathlib import Path

import pytest
from support import random_expressions
from support.postgres import load_query_result
from support.sql_results import read_outcome, run_simple_query
from support.sql_scripts import list_script_differences

SCRIPTS = sorted((Path(__file__).parent / "values").glob("*.sql"))
SEED = int(os.environ.get("SIDEDB_TEST_SEED", "1"))
SCALE = int(os.environ.get("SIDEDB_TEST_SCALE", "1"))


@pytest.fixture(scope="module")
def connections(cluster, postgres):
    """To PostgreSQL, the primary and the scan endpoint."""
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for connection in (reference, primary, scan):
            connection.execute("SET TIME ZONE 'America/New_York'")
        for connection in (reference, primary):
            connection.execute(random_expressions.generate_sample_table(random.Random(SEED)))
        yield reference, primary, scan


def assert_same_results(connections, expressions):
    generator = random.Random(SEED)
    reference, primary, scan = connections
    differences = []
    refusal_count = 0
    for expression in expressions:
        query = (
            f"SELECT {expression} FROM samples WHERE id = {generator.randrange(random_expressions.SAMPLE_ROW_COUNT)}"
        )
        expected = run_simple_query(reference, query)
        # Both endpoints fold an expression without columns with the same code.
        for connection in (primary, scan) if "sample_" in expression else (primary,):
            actual = run_simple_query(connection, query)
            if actual.sqlstate == "0A000":
                refusal_count += connection is primary
            elif actual != expected:
                results = [
                    (outcome.rows, outcome.columns) if outcome.rows else (outcome.sqlstate, outcome.message)
                    for outcome in (expected, actual)
                ]
                differences.append(
                    f"{query}{' (scan)' * (connection is scan)}: expected {results[0]}, actual {results[1]}"
                )
    assert not differences, "\n".join(differences)
    assert refusal_count < 0.25 * len(expressions)


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(connections, script):
    differences = list_script_differences(script, *connections)
    assert not differences, "\n".join(differences)


def test_random_calls_of_every_postgres_function_and_operator(connections):
    signatures = []
    for signature in random_expressions.list_signatures(connections[0]):
        call = signature.write_call([f'NULL::"{name}"' for name in signature.parameter_types])
        if run_simple_query(connections[1], f"SELECT {call}").sqlstate != "0A000":
            signatures.append(signature)
    assert len(signatures) > 900
    generator = random.Random(SEED)
    calls = [random_expressions.generate_call(generator, signature, signatures) for signature in signatures * 3 * SCALE]
    assert_same_results(connections, calls)


@pytest.mark.parametrize("generate_expression", random_expressions.SYNTAX_GENERATORS)
def test_random_syntax(connections, generate_expression):
    generator = random.Random(SEED)
    assert_same_results(connections, [generate_expression(generator) for _ in range(600 * SCALE)])


def test_every_time_zone_abbreviation(connections):
    query = "SELECT abbrev FROM pg_timezone_abbrevs"
    expressions = [
        f"'{day} 02:30 {name}'::timestamptz, '{day} 02:30Z'::timestamptz AT TIME ZONE '{name}'"
        for (name,) in connections[0].execute(query)
        for day in ("1950-01-01", "2012-07-01", "2040-01-01")
    ]
    assert_same_results(connections, expressions)


@pytest.mark.parametrize(
    ("statement", "feature"),
    [
        ("SELECT '01/02/2024'::date", "order of year, month and day"),
        ("SELECT 'tomorrow 10:00'::timestamp", "tomorrow"),
        ("SELECT now() AT TIME ZONE 'CST7CDT,M4.1.0,M10.5.0'", "POSIX time zone"),
        ("SELECT '3000000-01-01'::date > '2025-01-01'::timestamp", "beyond the range of timestamps"),
        ("SELECT interval '2147483647 months 2147483647 days 9223372036854775807 us'", "infinite"),
        ("SET LOCAL TIME ZONE '-2.5'; SELECT to_char(now(), 'TZ')", "pattern TZ"),
        ("SELECT * FROM (SELECT) e, LATERAL (VALUES (e.*)) v", "* in VALUES"),
        ("SELECT NULL::samples", "row type"),
        ("SELECT NULL::int4multirange", "int4multirange"),
        ("SELECT tsquery('a')", "tsquery"),
        ("SELECT 'a' COLLATE \"C\" < 'b' COLLATE \"POSIX\"", "COLLATE"),
        ("SELECT 1_000", "numeric literal"),
        ("SELECT 'é', 0x10" + " " * 2000, "numeric literal"),
        ("SELECT '1' IS NOT JSON", "IS JSON"),
        ("SELECT now() AT LOCAL", "AT LOCAL"),
        ("SELECT json_object('a': 1)", "JSON_OBJECT"),
        ("SELECT json_value('1', '$')", "json_value"),
        ("SELECT * FROM json_table('[]', '$' COLUMNS (a int))", "JSON_TABLE"),
        ("SELECT system_user", "SYSTEM_USER"),
        ("SELECT current_setting('block_size', true)", "block_size"),
    ],
    ids=lambda value: value[:40],
)
def test_valid_input_without_an_implementation_is_refused(connections, statement, feature):
    for connection in connections[1:]:
        outcome = run_simple_query(connection, statement)
        assert outcome.sqlstate == "0A000" and feature in outcome.message, outcome


def test_whole_row_has_the_type_of_its_table(connections):
    row_type_query = "SELECT reltype FROM pg_class WHERE relname = 'samples'"
    for connection in connections:
        (row_type,) = connection.execute(row_type_query).fetchone()
        result = connection.pgconn.exec_(b"SELECT s, coalesce(s), ROW(1) FROM samples s LIMIT 1")
        assert [(result.ftype(i), result.fmod(i)) for i in range(3)] == [(row_type, -1), (row_type, -1), (2249, -1)]
    assert connections[1].execute("SELECT pg_typeof(s)::text FROM samples s LIMIT 1").fetchone() == ("samples",)


@pytest.mark.parametrize("type_name", random_expressions.VALUES)
def test_binary_array_results_and_parameters(connections, type_name):
    def run_binary_query(connection, query, values=(), types=()):
        result = connection.pgconn.exec_params(
            query.encode(), list(values), list(types), [1] * len(values), result_format=1
        )
        return read_outcome(connection, result, query)

    query = f"SELECT sample_{type_name}, ARRAY[sample_{type_name}] FROM samples"
    expected = run_binary_query(connections[0], query)
    types = [type_oid for _, type_oid, _ in expected.columns]
    for connection in connections[1:]:
        assert run_binary_query(connection, query) == expected
        for row in expected.rows[::8]:
            assert run_binary_query(connection, "SELECT $1, $2", row, types).rows == [row]


def test_load_parses_every_type(cluster, postgres, connections):
    reference, primary, scan = connections
    primary.execute(
        random_expressions.generate_sample_table(random.Random(SEED)).partition(";")[0].replace("samples", "loaded")
    )
    load_query_result(cluster, postgres, "loaded", "TABLE samples")
    for connection in (primary, scan):
        assert run_simple_query(connection, "SELECT * FROM loaded") == run_simple_query(reference, "TABLE samples")


@pytest.mark.parametrize(
    ("expression", "sqlstate"),
    [
        ("array_fill(1, ARRAY[100000, 100000])", "54000"),
        ("format('%2000000000s', 'a')", "54000"),
        ("regexp_replace(repeat('a', 100000), 'a', repeat('b', 100000), 'g')", "54000"),
        ("'a' ~ repeat('a', 200000)", "54000"),
        ("regexp_count(repeat('a', 2000000), 'a*b|a')", "54000"),
        ("repeat('ab', 4000000) ~ '(a|b)*a(a|b){250}c'", "54000"),
        (
            "('[' || repeat('[1],', 200000) || '[2,3]]')::jsonb @> ('[' || repeat('[2],', 200000) || '1]')::jsonb",
            "54000",
        ),
        ("'a' ~ repeat('(', 50000)", "0A000"),
        ("to_char(1, repeat('9', 100000))", "54000"),
        ("repeat('[', 100000)::json", "54001"),
        ("repeat('{', 100000)::int[]", "54000"),
        ("ROW(" * 40 + "'a b'" + ")" * 40, "54000"),
    ],
)
def test_value_beyond_a_limit_is_refused(connections, expression, sqlstate):
    for connection in connections[1:]:
        assert run_simple_query(connection, f"SELECT {expression}").sqlstate == sqlstate


@pytest.mark.parametrize(
    ("expression", "sqlstate"),
    [
        ("repeat('a', 8000000) LIKE '%' || repeat('a', 4000000) || 'b%'", "54000"),
        ("ltrim(repeat('a', 8000000), repeat('b', 8000000) || 'a')", "54000"),
        ("translate(repeat('a', 8000000), repeat('b', 1000000), '')", "54000"),
        ("to_jsonb(array_fill(1, ARRAY[500000])) ?| array_fill('a'::text, ARRAY[500000])", "54000"),
        ("strpos(repeat('a', 16000000), repeat('a', 8000000) || 'b')", None),
        ("length(replace(repeat('a', 16000000), repeat('a', 8000000) || 'b', ''))", None),
    ],
)
def test_search_with_a_quadratic_worst_case_ends(connections, expression, sqlstate):
    assert run_simple_query(connections[1], f"SELECT {expression}").sqlstate == sqlstate
