"""The rules of the differential tool accept unspecified results and nothing else, and it keeps both databases equal."""

import dataclasses

import pytest

from differential.comparison import Comparison, Verdict, classify_outcome
from differential.execution import run_statement
from differential.psql_scripts import read_psql_script
from differential.statements import Statement, rewrite_for_coverage


@pytest.fixture(scope="module")
def reference(postgres):
    with postgres.connect() as connection:
        connection.execute("CREATE TABLE pairs (k int, v int); INSERT INTO pairs VALUES (1, 1), (1, 2), (2, 3), (2, 4)")
        yield connection


@pytest.fixture
def comparison(cluster, postgres, reference):
    with (
        postgres.connect() as read_only_reference,
        cluster.connect_primary() as primary,
        cluster.connect_scan() as scan,
    ):
        yield Comparison(reference, read_only_reference, primary, scan)


@pytest.mark.parametrize(
    ("query", "rows", "verdict"),
    [
        ("SELECT v FROM pairs", ["4", "3", "2", "1"], Verdict.EQUAL),
        ("SELECT v FROM pairs ORDER BY k", ["2", "1", "3", "4"], Verdict.UNSPECIFIED),
        ("SELECT v FROM pairs ORDER BY k", ["1", "3", "2", "4"], Verdict.WRONG),
        ("SELECT v FROM pairs ORDER BY k LIMIT 2 OFFSET 1", ["1", "4"], Verdict.UNSPECIFIED),
        ("SELECT v FROM pairs ORDER BY k LIMIT 2 OFFSET 1", ["3", "4"], Verdict.WRONG),
        ("SELECT v FROM pairs LIMIT 2", ["4", "4"], Verdict.WRONG),
        ("SELECT v FROM pairs LIMIT 2", ["4"], Verdict.WRONG),
        ("SELECT count(*), array_agg(v) FROM pairs", ["4 {2,1,3,4}"], Verdict.UNSPECIFIED),
        ("SELECT count(*), array_agg(v) FROM pairs", ["3 {2,1,3,4}"], Verdict.WRONG),
        ("SELECT array_agg(v ORDER BY v) FROM pairs", ["{2,1,3,4}"], Verdict.WRONG),
        ("SELECT sum(v::float8) FROM pairs", ["10.000000000000002"], Verdict.UNSPECIFIED),
        ("SELECT sum(v::float8) FROM pairs", ["10.0001"], Verdict.WRONG),
    ],
)
def test_rows_are_classified(reference, query, rows, verdict):
    expected = run_statement(reference, query)
    actual = dataclasses.replace(expected, rows=[tuple(row.encode().split()) for row in rows])
    assert classify_outcome(reference, Statement(query, 1), expected, actual)[0] == verdict


def test_refused_statement_has_no_effect_on_postgres(comparison, tmp_path):
    script = tmp_path / "script.sql"
    script.write_text(
        "\\set name 'it' em\n"
        "CREATE TEMP TABLE items (id int, label text); -- comment; with a semicolon\n"
        "COPY items FROM stdin;\n1\ta;b\n\\.\n"
        "BEGIN;\n"
        "CREATE RULE r AS ON INSERT TO items DO INSTEAD NOTHING;\n"
        "INSERT INTO items VALUES (1 / 0, $$;$$);\n"
        "INSERT INTO items VALUES (2, :'name');\n"
        "COMMIT;\n"
        "EXPLAIN (COSTS OFF) TABLE missing \\g\n"
        "TABLE items\n"
    )
    statements = filter(None, map(rewrite_for_coverage, read_psql_script(script)))
    findings = [finding for statement in statements for finding in comparison.compare_statement(statement)]
    assert " ".join(finding.verdict for finding in findings) == (
        "equal equal equal refused same_error equal equal same_error same_error equal equal"
    )
    assert sorted(findings[-1].actual.rows) == [(b"1", b"a;b"), (b"2", b"item")]


def test_scan_runs_each_query_unless_its_transaction_has_written(comparison):
    scan_verdicts = {
        "CREATE TABLE counters (id serial, share int)": None,
        "SELECT 1; SELECT ';' AS text": Verdict.EQUAL,
        "SELECT 1 AS currval, 2 AS update": Verdict.EQUAL,
        "SELECT 1; INSERT INTO counters DEFAULT VALUES": Verdict.SAME_ERROR,
        "SELECT id FROM counters FOR SHARE": Verdict.SAME_ERROR,
        "SELECT 1; SAVEPOINT outside": Verdict.SAME_ERROR,
        "SELECT lastval()": Verdict.SAME_ERROR,
        "SELECT 1; BEGIN": Verdict.EQUAL,
        "SHOW TimeZone": None,
        "SELECT 1; PREPARE unused AS SELECT 1": Verdict.EQUAL,
        "SET search_path = merge, public": None,
        "TABLE counters": Verdict.EQUAL,
        "SELECT 2; TRUNCATE counters": None,
        "SELECT id FROM counters": None,
        "ROLLBACK": None,
    }
    for text, verdict in scan_verdicts.items():
        findings = comparison.compare_statement(Statement(text, 1))
        assert [finding.verdict for finding in findings[1:]] == ([verdict] if verdict else []), text
