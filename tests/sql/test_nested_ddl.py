"""DDL in a function or trigger, on the objects that the calling statement uses."""

import psycopg
import pytest
from support.sql_results import run_simple_query

SETUP = """CREATE SCHEMA nested; SET LOCAL search_path = nested;
    CREATE TYPE state AS ENUM ('open', 'done');
    CREATE FUNCTION run_ddl() RETURNS int LANGUAGE plpgsql AS $$
        DECLARE command text := current_setting('test.ddl');
        BEGIN
            PERFORM set_config('test.ddl', '', true);
            IF command <> '' THEN EXECUTE command; END IF;
            RETURN 0;
        END $$;
    CREATE FUNCTION fire_ddl() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN PERFORM run_ddl(); RETURN coalesce(NEW, OLD); END';
    CREATE TABLE orders (id int PRIMARY KEY, state state DEFAULT 'open', number serial);
    CREATE TABLE items (id int PRIMARY KEY, order_id int REFERENCES orders ON UPDATE CASCADE ON DELETE CASCADE,
        note text UNIQUE);
    CREATE TABLE parts (id int PRIMARY KEY, item_id int REFERENCES items ON DELETE SET NULL);
    CREATE VIEW open_orders AS SELECT * FROM orders WHERE state = 'open';
    INSERT INTO orders VALUES (1), (2); INSERT INTO items VALUES (1, 1), (2, 1), (3, 2);
    INSERT INTO parts VALUES (1, 1), (2, 3)"""


def add_trigger(event, table, level="ROW"):
    return f"CREATE TRIGGER ddl {event} ON {table} FOR EACH {level} EXECUTE FUNCTION fire_ddl();"


STATEMENTS = [
    add_trigger("BEFORE DELETE", "orders") + "DELETE FROM orders",
    add_trigger("AFTER DELETE", "orders") + "DELETE FROM orders",
    add_trigger("BEFORE DELETE", "orders", "STATEMENT") + "DELETE FROM orders",
    add_trigger("BEFORE UPDATE", "items") + "UPDATE orders SET id = id + 10",
    add_trigger("AFTER UPDATE", "items") + "UPDATE orders SET id = id + 10",
    add_trigger("BEFORE UPDATE", "parts") + "DELETE FROM orders",
    add_trigger("BEFORE INSERT", "items") + "INSERT INTO items VALUES (4, 1), (5, 2)",
    add_trigger("BEFORE TRUNCATE", "orders", "STATEMENT") + "TRUNCATE orders RESTART IDENTITY CASCADE",
    add_trigger("AFTER TRUNCATE", "orders", "STATEMENT") + "TRUNCATE orders CASCADE",
    "DELETE FROM orders RETURNING run_ddl()",
    "INSERT INTO items VALUES (4, 1), (5, 2 + run_ddl())",
    "INSERT INTO orders VALUES (3 + run_ddl()), (4) RETURNING orders, 'done'::state > state",
    "SELECT run_ddl(), open_orders, nextval('orders_number_seq'), enum_range(state) FROM open_orders",
    "SELECT run_ddl(), nextval('orders_number_seq'), 'done'::text::state, pg_get_viewdef('open_orders') FROM items",
]
TABLE_COMMANDS = [
    "DROP TABLE {0} CASCADE",
    "TRUNCATE {0} CASCADE",
    "ALTER TABLE {0} ADD extra serial",
    "ALTER TABLE {0} ALTER id TYPE bigint",
    "ALTER TABLE {0} DROP id CASCADE",
    "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey CASCADE",
    "CREATE TABLE added (id int REFERENCES {0})",
]
COMMANDS = [command.format(table) for command in TABLE_COMMANDS for table in ("orders", "items", "parts")] + [
    "CREATE INDEX ON items (order_id)",
    "CREATE INDEX ON parts (item_id)",
    "ALTER TABLE items DROP CONSTRAINT items_order_id_fkey",
    "ALTER TABLE items DROP CONSTRAINT items_note_key",
    "ALTER TYPE state RENAME VALUE 'done' TO 'closed'",
    "DROP TYPE state CASCADE",
    "DROP VIEW open_orders",
    "DROP SEQUENCE orders_number_seq CASCADE",
    "DROP FUNCTION fire_ddl, run_ddl CASCADE",
    "DROP SCHEMA nested CASCADE",
    "ALTER SCHEMA nested RENAME TO renamed",
]


def check_index(connection, table, column):
    expected, actual = (
        run_simple_query(connection, f"SELECT * FROM {table} WHERE {operand} IN (1, 2, 3, 11, 12)").rows
        for operand in (f"{column} + 0", column)
    )
    assert actual == expected


@pytest.mark.parametrize("statement", STATEMENTS, ids=range(len(STATEMENTS)))
def test_nested_ddl_is_refused_or_leaves_consistent_tables(cluster, statement):
    with cluster.connect_primary() as connection, connection.transaction(force_rollback=True):
        connection.execute(f"SET LOCAL test.ddl = ''; {SETUP}; SAVEPOINT attempt")
        for command in COMMANDS:
            connection.execute("ROLLBACK TO attempt")
            connection.execute("SELECT set_config('test.ddl', %s, true)", [command])
            try:
                connection.execute(statement)
            except psycopg.Error as error:
                assert error.sqlstate and not error.sqlstate.startswith(("XX", "SD")), (command, error)
                continue
            if command.startswith("CREATE INDEX"):
                check_index(connection, "items", "order_id")
                check_index(connection, "parts", "item_id")


@pytest.mark.parametrize(
    ("statement", "command", "expected_sqlstate"),
    [
        (STATEMENTS[0], "DROP TABLE items CASCADE", None),
        (STATEMENTS[3], "CREATE INDEX ON items (order_id)", "55006"),
        (STATEMENTS[6], "DROP TABLE orders CASCADE", "55006"),
        (STATEMENTS[7], "DROP TABLE parts", "55006"),
        (STATEMENTS[11], "CREATE TABLE added (id int REFERENCES orders); CREATE INDEX ON added (id)", None),
    ],
    ids=range(5),
)
def test_only_the_tables_that_a_statement_has_reached_are_in_use(cluster, statement, command, expected_sqlstate):
    with cluster.connect_primary() as connection, connection.transaction(force_rollback=True):
        connection.execute(f"SET LOCAL test.ddl = ''; {SETUP}")
        connection.execute("SELECT set_config('test.ddl', %s, true)", [command])
        assert run_simple_query(connection, statement).sqlstate == expected_sqlstate
