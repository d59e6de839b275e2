r"""Runs each script of this directory on PostgreSQL and on the primary, and compares every outcome.

A line is one query. `\bind VALUE...` after it selects the extended protocol, with NULL for a null parameter. A query
that must fail ends with `-- error SQLSTATE`. Scripts share one database, so their tables have different names.
"""

import shlex
from pathlib import Path

import pytest
from support.sql_results import run_prepared_statement, run_simple_query

SCRIPTS = sorted(Path(__file__).parent.glob("*.sql"))


def run_line(connection, line):
    statement, separator, parameters = line.partition("\\bind")
    if not separator:
        return run_simple_query(connection, statement)
    values = [None if value == "NULL" else value for value in shlex.split(parameters)]
    return run_prepared_statement(connection, statement, values)


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    differences = []
    with postgres.connect() as reference, cluster.connect_primary() as connection:
        for line_number, line in enumerate(script.read_text().splitlines(), start=1):
            if not line or line.startswith("--"):
                continue
            query, _, expected_sqlstate = line.partition(" -- error ")
            expected = run_line(reference, query)
            assert expected.sqlstate == (expected_sqlstate or None), f"line {line_number}: {expected.message}"
            if (actual := run_line(connection, query)) != expected:
                differences.append(f"{script.name}:{line_number}: {query}\n  expected {expected}\n  actual   {actual}")
    assert not differences, "\n".join(differences)
