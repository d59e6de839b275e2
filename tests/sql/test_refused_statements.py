"""Valid PostgreSQL statements that SideDB parses and then refuses."""

import pytest
from psycopg import errors
from support.sql_results import run_simple_query


@pytest.mark.parametrize(("endpoint", "expected_sqlstate"), [("primary", "42P01"), ("scan", "25006")])
def test_merge_with_a_multiple_column_assignment_is_refused(cluster, endpoint, expected_sqlstate):
    statement = """MERGE INTO t USING s ON t.id = s.id WHEN MATCHED THEN UPDATE SET (a, b) = (s.a, s.b)
                   WHEN NOT MATCHED THEN INSERT (id, a, b) VALUES (s.id, s.a, s.b)"""
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        assert run_simple_query(connection, statement).sqlstate == expected_sqlstate


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_tablespace_beside_a_subquery_without_an_alias_is_parsed(cluster, endpoint):
    statements = "SELECT FROM missing, (SELECT 1); CREATE TABLESPACE archive LOCATION 'archive'"
    with getattr(cluster, f"connect_{endpoint}")() as connection:
        assert run_simple_query(connection, statements).sqlstate == "42P01"
        assert connection.execute("SELECT 1").fetchone() == (1,)


@pytest.mark.xfail(strict=True, raises=errors.UndefinedParameter, reason="DDL takes no parameters")
def test_create_table_as_takes_parameters(cluster):
    with cluster.connect_primary() as connection:
        assert connection.execute("CREATE TABLE from_parameter AS SELECT %s AS id", [1]).rowcount == 1
