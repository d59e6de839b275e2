"""Valid PostgreSQL statements that SideDB parses and then refuses."""

import pytest
from support.sql_results import run_simple_query


@pytest.mark.parametrize(
    ("endpoint", "expected_outcome", "expected_rows"),
    [
        ("primary", (None, b"MERGE 2"), [(1, 0, "kept"), (2, 20, "updated"), (3, 30, "inserted")]),
        ("scan", ("25006", None), [(1, 0, "kept"), (2, 0, "old")]),
    ],
)
def test_merge_with_a_multiple_column_assignment(cluster, administrator, endpoint, expected_outcome, expected_rows):
    administrator.execute(
        """DROP TABLE IF EXISTS t, s; CREATE TABLE t (id int PRIMARY KEY, a int, b text); CREATE TABLE s (LIKE t);
           INSERT INTO t VALUES (1, 0, 'kept'), (2, 0, 'old');
           INSERT INTO s VALUES (2, 20, 'updated'), (3, 30, 'inserted')"""
    )
    statement = """MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET (a, b) = (s.a, s.b)
                   WHEN NOT MATCHED THEN INSERT (id, a, b) VALUES (s.id, s.a, s.b)"""
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        outcome = run_simple_query(connection, statement)
        assert (outcome.sqlstate, outcome.command_tag) == expected_outcome
        assert connection.execute("SELECT * FROM t ORDER BY id").fetchall() == expected_rows


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_tablespace_beside_a_subquery_without_an_alias_is_parsed(cluster, endpoint):
    statements = "SELECT FROM missing, (SELECT 1); CREATE TABLESPACE archive LOCATION 'archive'"
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        assert run_simple_query(connection, statements).sqlstate == "42P01"
        assert connection.execute("SELECT 1").fetchone() == (1,)
