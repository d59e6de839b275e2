"""The catalogs give pg_dump what it needs to write a schema that restores with the same meaning."""

import pytest
from psycopg.conninfo import make_conninfo
from support.cluster import run_program, run_psql

SCHEMAS = {
    "row_type": """
        CREATE FUNCTION list_payments() RETURNS SETOF payments LANGUAGE sql AS 'SELECT * FROM public.payments';
        CREATE FUNCTION get_fee(payments) RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE TABLE fees (cents int DEFAULT get_fee(NULL));
        INSERT INTO fees DEFAULT VALUES;
        CREATE VIEW report AS SELECT cents FROM list_payments() UNION ALL TABLE fees""",
    "grouping": "CREATE VIEW report AS SELECT cents FROM payments GROUP BY id",
    "materialized_grouping": "CREATE MATERIALIZED VIEW report AS SELECT cents FROM payments GROUP BY id",
    "literals": """
        CREATE SCHEMA z; CREATE TYPE z.state AS ENUM ('new'); CREATE VIEW z.totals AS SELECT 1 AS cents;
        CREATE VIEW report AS SELECT 'z.totals'::regtype AS a, 'z.state'::regtype AS b""",
    "overloads": """
        CREATE FUNCTION halve(amount numeric, divisor numeric = 2) RETURNS float8 LANGUAGE sql AS 'SELECT $1 / $2';
        CREATE FUNCTION add_up(VARIADIC numeric[]) RETURNS numeric LANGUAGE sql AS 'SELECT $1[1] + $1[2]';
        CREATE TABLE halves (
            cents int CHECK (CASE WHEN true THEN halve(cents) = 2.5 END),
            half float8 DEFAULT CASE WHEN true THEN halve(5) END);
        INSERT INTO halves VALUES (5);
        CREATE VIEW report AS
            SELECT halve(cents) AS a, halve(divisor => 2, amount := (ARRAY[cents, 1])[1]) AS b, add_up(id, cents) AS c,
                   halve(halve(cents + 2)::int) AS d, add_up(VARIADIC ARRAY[id, 1]) AS e, f
            FROM payments, halve(7) f;
        CREATE FUNCTION halve(amount int, divisor int = 2) RETURNS float8 LANGUAGE sql AS 'SELECT $1 / $2';
        CREATE FUNCTION add_up(int, int) RETURNS numeric LANGUAGE sql AS 'SELECT 0';
        CREATE FUNCTION add_up(VARIADIC int[]) RETURNS numeric LANGUAGE sql AS 'SELECT 0'""",
}


@pytest.mark.parametrize("name", SCHEMAS)
def test_restored_view_returns_the_same_rows(cluster, administrator, postgres, name):
    administrator.execute(f"CREATE DATABASE {name}_source")
    source_url = make_conninfo(cluster.primary_url, dbname=f"{name}_source")
    table = "CREATE TABLE payments (id int PRIMARY KEY, cents int); INSERT INTO payments VALUES (1, 5)"
    run_psql(source_url, "-c", table, "-c", SCHEMAS[name])
    dump = run_program("pg_dump", source_url).stdout
    for server_url in (postgres.url, cluster.primary_url):
        run_psql(server_url, "-c", f"CREATE DATABASE {name}_target")
        target_url = make_conninfo(server_url, dbname=f"{name}_target")
        run_psql(target_url, input=dump)
        assert run_psql(target_url, "-c", "TABLE report") == run_psql(source_url, "-c", "TABLE report")


def test_repeatable_read_sees_the_catalogs_of_its_snapshot(cluster, administrator):
    """pg_dump runs the first two queries, and fails if the second returns an unknown schema."""
    administrator.execute("CREATE TABLE parcels (id int, twice int GENERATED ALWAYS AS (2 * id) STORED)")
    with cluster.connect_primary() as other_session:
        administrator.execute("INSERT INTO parcels VALUES (1)")
        administrator.execute("BEGIN ISOLATION LEVEL REPEATABLE READ")
        schema_ids = set(administrator.execute("SELECT oid FROM pg_namespace"))
        other_session.execute("CREATE TEMPORARY TABLE pending_items (id int)")
        other_session.execute(
            "CREATE SCHEMA later; CREATE TABLE later.items (id int); ALTER TABLE parcels ADD note text"
        )
        assert set(administrator.execute("SELECT relnamespace FROM pg_class")) <= schema_ids
    assert administrator.execute("SELECT 'later.items'::regclass::text").fetchone() == ("later.items",)
    with administrator.cursor().copy("COPY parcels TO STDOUT") as copy:
        assert list(copy.rows()) == [("1", None)]
    administrator.execute("CREATE TABLE own_items (id int)")
    assert administrator.execute("SELECT count(*) FROM pg_class WHERE relname = 'own_items'").fetchone() == (1,)
