"""The catalogs give pg_dump what it needs to write a schema that restores with the same meaning."""

import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import run_program, run_psql
from support.known_bugs import check_result, mark_known_bug

ROW_TYPE_SCHEMA = """
CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE sql AS 'SELECT * FROM public.payments';
CREATE VIEW report AS SELECT cents FROM list_payments()"""
GROUPING_SCHEMA = "CREATE VIEW report AS SELECT cents FROM payments GROUP BY id"
OVERLOAD_SCHEMA = """
CREATE FUNCTION halve_amount(numeric) RETURNS float8 LANGUAGE sql AS 'SELECT $1 / 2';
CREATE VIEW report AS SELECT halve_amount(cents) FROM payments;
CREATE FUNCTION halve_amount(int) RETURNS float8 LANGUAGE sql AS 'SELECT $1 / 2'"""


@pytest.mark.parametrize(
    "schema",
    [
        pytest.param(ROW_TYPE_SCHEMA, id="row_type", marks=mark_known_bug("pg_depend omits a function's row types")),
        pytest.param(GROUPING_SCHEMA, id="grouping", marks=mark_known_bug("pg_depend omits a view's primary key")),
        pytest.param(OVERLOAD_SCHEMA, id="overload", marks=mark_known_bug("pg_get_viewdef omits implicit casts")),
    ],
)
def test_restored_view_returns_the_same_rows(cluster, administrator, schema, request):
    names = [f"{request.node.callspec.id}_{suffix}" for suffix in ("source", "target")]
    for name in names:
        administrator.execute(f"CREATE DATABASE {name}")
    source_url, target_url = (make_conninfo(cluster.primary_url, dbname=name) for name in names)
    table = "CREATE TABLE payments (id int PRIMARY KEY, cents int); INSERT INTO payments VALUES (1, 5)"
    run_psql(source_url, "-c", table, "-c", schema)
    expected_output = run_psql(source_url, "-c", "TABLE report")
    run_psql(target_url, input=run_program("pg_dump", source_url).stdout, check=False)
    check_result(run_psql(target_url, "-c", "TABLE report", check=False), expected_output)


@mark_known_bug("the primary's catalogs show the newest schema at every isolation level")
def test_repeatable_read_sees_no_table_of_a_later_temporary_schema(cluster, administrator):
    """pg_dump runs these two queries, and fails if the second returns an unknown schema."""
    with cluster.connect_primary() as other_session:
        administrator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        schema_ids = set(administrator.execute("SELECT oid FROM pg_namespace"))
        other_session.execute("CREATE TEMPORARY TABLE pending_items (id int)")
        referenced_ids = set(administrator.execute("SELECT relnamespace FROM pg_class"))
    check_result(referenced_ids - schema_ids, set())
