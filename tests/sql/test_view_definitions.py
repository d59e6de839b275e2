"""The text of pg_get_viewdef has the result of its view, also after the view's tables have changed."""

import pytest
from support.sql_results import run_simple_query

QUERIES = [
    "WITH orders AS (SELECT id FROM orders WHERE total > 0), sales AS (SELECT 7) SELECT id FROM orders",
    "WITH sales AS (SELECT 7 AS other) SELECT id, other FROM orders, sales",
    "SELECT o.*, count(*) FROM orders o GROUP BY o.id",
    "SELECT *, to_jsonb(orders) FROM ONLY (orders) GROUP BY id",
    "SELECT shop.orders.*, shop.orders.id AS copy FROM shop.orders",
    "SELECT shop.orders.total FROM orders *",
    "SELECT shop.orders.total, archive.orders.year FROM shop.orders, archive.orders",
    "SELECT*FROM orders NATURAL JOIN items",
    "SELECT * FROM orders FULL JOIN items USING (id) WHERE note = 'a'",
    "SELECT second, total FROM orders AS o (first, second)",
    "SELECT count(*) FROM (SELECT * FROM orders a, orders b) pairs",
    "SELECT total, one FROM (SELECT 1 AS one), orders WHERE EXISTS (SELECT * FROM orders o, (SELECT 2 AS id))",
    "SELECT b, c, d FROM (orders JOIN items USING (id)) j (b, a, c, d)",
    "SELECT c, e, year FROM (orders o (p, q) CROSS JOIN items CROSS JOIN archive.orders) j (a, b, c, d, e)",
    "TABLE ONLY orders ORDER BY total",
    "SELECT * FROM list_orders()",
    "SELECT id, total FROM list_orders()",
    "SELECT list_orders.total, note FROM list_orders() NATURAL JOIN items",
    "SELECT second, total, ordinality FROM list_orders() WITH ORDINALITY AS o (first, second)",
    "SELECT c, d, e FROM ROWS FROM (list_orders(), generate_series(1, 2)) WITH ORDINALITY o (a, b, c, d, e)",
    "SELECT total FROM (SELECT (list_orders()).total) totals",
    "SELECT (list_orders()).*",
    "SELECT (o).total + 1 AS next, (o).id FROM orders o",
]
CHANGES = [
    "RESET search_path",
    "ALTER TABLE shop.orders RENAME total TO amount",
    "ALTER TABLE shop.orders ADD note text, ADD total int",
    "ALTER TABLE shop.orders SET SCHEMA public",
    "ALTER TABLE orders RENAME TO sales",
    "ALTER TABLE sales DROP unused CASCADE",
]


@pytest.mark.parametrize("query", QUERIES)
def test_definition_has_result_of_view(cluster, postgres, query):
    with cluster.connect_primary(autocommit=False) as primary, postgres.connect() as reference:
        reference.execute("BEGIN")
        for server in (primary, reference):
            server.execute(f"""CREATE SCHEMA shop; CREATE SCHEMA archive; SET search_path = shop;
                CREATE TABLE orders (unused int, id int PRIMARY KEY, total int); INSERT INTO orders VALUES (0, 1, 5);
                CREATE TABLE items AS SELECT 1 AS id, 'a' AS note; CREATE TABLE archive.orders AS SELECT 2020 AS year;
                CREATE FUNCTION list_orders() RETURNS SETOF orders LANGUAGE sql SET search_path = shop, public
                    AS 'SELECT * FROM orders';
                CREATE VIEW report AS {query}""")
        for change in CHANGES:
            for server in (primary, reference):
                server.execute(change)
                if change.endswith("sales"):
                    server.execute("""CREATE OR REPLACE FUNCTION shop.list_orders() RETURNS SETOF sales LANGUAGE sql
                        AS 'SELECT * FROM sales'""")
            definitions = primary.execute("SELECT definition FROM pg_views WHERE schemaname = 'shop'").fetchall()
            expected = run_simple_query(reference, "SELECT * FROM shop.report")
            assert bool(definitions) == (expected.sqlstate is None), change
            for (definition,) in definitions:
                assert run_simple_query(primary, "SELECT * FROM shop.report") == expected, change
                assert run_simple_query(reference, definition) == expected, definition
                assert run_simple_query(primary, definition) == expected, definition
        for server in (primary, reference):
            server.rollback()


@pytest.mark.parametrize("alias", ["j", "j (id, total)"])
def test_whole_row_of_join_omits_dropped_column(cluster, postgres, alias):
    with cluster.connect_primary() as primary, postgres.connect() as reference:
        for server in (reference, primary):
            server.execute(f"""BEGIN; CREATE TABLE orders AS SELECT 1 AS id, 2 AS total;
                CREATE VIEW report AS SELECT to_json(j) FROM (orders CROSS JOIN (SELECT 3 AS year) years) {alias};
                ALTER TABLE orders DROP total""")
            assert server.execute("TABLE report").fetchall() == [({"id": 1, "year": 3},)]
            server.rollback()


@pytest.mark.parametrize("function", ["json_build_object", "jsonb_object_agg"])
def test_view_with_row_as_json_key_is_unsupported(cluster, function):
    query = f"SELECT {function}(ROW(1, 2), 3)"
    with cluster.connect_primary() as primary:
        assert run_simple_query(primary, query).sqlstate == "22023"
        assert run_simple_query(primary, f"CREATE VIEW report AS {query}").sqlstate == "0A000"


def test_regtype_literal_in_a_view_follows_a_rename(cluster):
    with cluster.connect_primary() as primary, primary.transaction(force_rollback=True):
        primary.execute("CREATE TABLE first_name (); CREATE VIEW type_name AS SELECT 'first_name'::regtype::text")
        primary.execute("ALTER TABLE first_name RENAME TO second_name")
        assert run_simple_query(primary, "TABLE type_name").rows == [(b"second_name",)]
