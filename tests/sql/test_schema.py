"""DDL and constraints give PostgreSQL's results, and its messages and fields for violations."""

from pathlib import Path

import pytest
from support.sql_results import run_simple_query
from support.sql_scripts import list_script_differences

SCRIPTS = sorted((Path(__file__).parent / "schema").glob("*.sql"))


@pytest.mark.parametrize("script", SCRIPTS, ids=lambda script: script.stem)
def test_script_matches_postgres(cluster, postgres, script):
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        differences = list_script_differences(script, reference, primary, compares_violations=True)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize(
    ("statement", "sqlstate"),
    [
        ("UPDATE prices SET amount = 1.001", "23503"),
        ("ALTER TABLE sales ALTER x TYPE int USING y, ALTER y TYPE int USING x", "0A000"),
        ("ALTER TABLE sales ALTER x TYPE int USING y, DROP y", "0A000"),
        ("ALTER TABLE sales ADD CHECK (CASE WHEN x > '1' THEN true END); ALTER TABLE sales ALTER x TYPE text", "0A000"),
    ],
)
def test_statement_that_would_corrupt_rows_is_refused(cluster, statement, sqlstate):
    with cluster.connect_primary(autocommit=False) as primary:
        primary.execute("""
            CREATE SCHEMA refusals; SET search_path = refusals; CREATE TABLE prices (amount numeric PRIMARY KEY);
            CREATE TABLE sales (amount numeric(5, 2) REFERENCES prices ON UPDATE CASCADE, x int, y int);
            INSERT INTO prices VALUES (1); INSERT INTO sales VALUES (1, 2, 3)""")
        assert run_simple_query(primary, statement).sqlstate == sqlstate
