"""A role without privileges uses every kind of object in every way, with PostgreSQL's outcome, on both endpoints."""

import psycopg
import pytest
from support.sql_results import run_simple_query

# The role lacks USAGE on schema "private", whose objects PUBLIC may use. It has USAGE on "revoked", but nothing else.
OBJECTS = """
    CREATE SCHEMA {s}; CREATE TYPE {s}.mode AS ENUM ('sea');
    CREATE TABLE {s}.rates (id int PRIMARY KEY, price int); INSERT INTO {s}.rates VALUES (1, 100);
    CREATE INDEX rates_price ON {s}.rates (price); CREATE SEQUENCE {s}.numbers;
    CREATE VIEW {s}.prices AS SELECT price FROM {s}.rates;
    CREATE MATERIALIZED VIEW {s}.totals AS SELECT sum(price) FROM {s}.rates;
    CREATE FUNCTION {s}.get_price(int) RETURNS int LANGUAGE sql STABLE SECURITY DEFINER AS
        'SELECT price FROM {s}.rates';
    CREATE FUNCTION {s}.list_prices() RETURNS SETOF int LANGUAGE sql STABLE SECURITY DEFINER AS 'TABLE {s}.prices';
    CREATE FUNCTION {s}.keep_row() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS 'BEGIN RETURN NEW; END';
    CREATE PROCEDURE {s}.clear_rates() LANGUAGE sql SECURITY DEFINER AS 'DELETE FROM {s}.rates';
    CREATE TRIGGER keep_row BEFORE INSERT ON {s}.rates FOR EACH ROW EXECUTE FUNCTION {s}.keep_row();
    CREATE TABLE {s}_default (id int, price int DEFAULT {s}.get_price(1));
    CREATE TABLE {s}_serial (id int DEFAULT nextval('{s}.numbers'));
    CREATE TABLE {s}_check (id int CHECK ({s}.get_price(id) > 0));
    CREATE TABLE {s}_trigger (id int, mode {s}.mode);
    CREATE TRIGGER keep_row BEFORE INSERT ON {s}_trigger FOR EACH ROW
        WHEN ({s}.get_price(NEW.id) > 0 AND NEW.mode = 'sea'::{s}.mode) EXECUTE FUNCTION {s}.keep_row();
    CREATE TABLE {s}_parent (id int PRIMARY KEY); INSERT INTO {s}_parent VALUES (1), (100);
    CREATE TABLE {s}.child (id int DEFAULT {s}.get_price(1) REFERENCES {s}_parent ON DELETE SET DEFAULT
                            CHECK ({s}.get_price(id) > 0));
    INSERT INTO {s}.child VALUES (1);
    CREATE VIEW {s}_call AS SELECT 1 WHERE {s}.get_price(1) > 0; CREATE VIEW {s}_read AS TABLE {s}.prices;"""
GRANTS = """
    GRANT ALL ON ALL TABLES IN SCHEMA private, public TO PUBLIC; GRANT ALL ON private.numbers TO PUBLIC;
    GRANT USAGE ON SCHEMA revoked TO guest; REVOKE EXECUTE ON ALL ROUTINES IN SCHEMA revoked FROM PUBLIC;
    CREATE SCHEMA guest AUTHORIZATION guest; SET ROLE guest; CREATE TABLE guest.own (id int PRIMARY KEY);
    INSERT INTO guest.own VALUES (1);
    CREATE FUNCTION guest.keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END'; RESET ROLE"""

RELATIONS = ["{s}.rates", "{s}.prices", "{s}.totals", "{s}.list_prices()", "{s}_call", "{s}_read"]
EXPRESSIONS = ["{s}.get_price(1)", "length('sea'::{s}.mode::text)", "cardinality('{{sea}}'::{s}.mode[])"]
RELATION_USES = [
    "SELECT count(*) FROM {}",
    "SELECT DISTINCT 1 FROM {}, pg_database",
    "SELECT 1 FROM own WHERE EXISTS (SELECT FROM {})",
    "WITH source AS (SELECT FROM {}) SELECT count(*) FROM source",
    "DECLARE source CURSOR FOR SELECT count(*) FROM {}; FETCH source",
    "CREATE TABLE copy AS SELECT 1 AS id FROM {}",
    "CREATE VIEW copy AS SELECT 1 AS id FROM {}",
    "CREATE TEMPORARY VIEW copy AS SELECT 1 AS id FROM {}; TABLE copy",
    "CREATE MATERIALIZED VIEW copy AS SELECT 1 AS id FROM {}",
    "CREATE FUNCTION f() RETURNS bigint LANGUAGE sql SECURITY DEFINER AS $$SELECT count(*) FROM {}$$; SELECT f()",
    "DO $$BEGIN PERFORM FROM {}; END$$",
]
EXPRESSION_USES = [
    "SELECT {}",
    "SELECT {} FROM own",
    "UPDATE own SET id = {}",
    "CREATE VIEW copy AS SELECT {} AS id",
    "CREATE VIEW copy AS SELECT {} AS id; TABLE copy",
    "CREATE MATERIALIZED VIEW copy AS SELECT {} AS id",
    "CREATE TABLE copy (id int DEFAULT {}); INSERT INTO copy DEFAULT VALUES",
    "CREATE TABLE copy (id int CHECK ({} > 0)); INSERT INTO copy VALUES (1)",
    "ALTER TABLE own ADD price int DEFAULT {}",
    "ALTER TABLE own ADD CHECK ({} > 0)",
    "ALTER TABLE own ALTER id TYPE bigint USING {}",
    "CREATE TRIGGER t BEFORE UPDATE ON own FOR EACH ROW WHEN ({} > 0) EXECUTE FUNCTION keep_row();"
    " UPDATE own SET id = 2",
]
OTHER_STATEMENTS = """
    INSERT INTO {s}.rates VALUES (2, 2)
    UPDATE {s}.rates SET price = 0
    DELETE FROM {s}.rates
    MERGE INTO {s}.rates USING own ON true WHEN MATCHED THEN DELETE
    TRUNCATE {s}.rates
    LOCK {s}.rates
    TABLE {s}.rates FOR UPDATE
    REFRESH MATERIALIZED VIEW {s}.totals
    SELECT last_value FROM {s}.numbers
    UPDATE own SET id = nextval('{s}.numbers')
    UPDATE own SET id = setval('{s}.numbers', 5)
    CREATE TABLE copy (id int DEFAULT nextval('{s}.numbers')); INSERT INTO copy DEFAULT VALUES
    CALL {s}.clear_rates()
    INSERT INTO {s}_default (id) VALUES (1)
    INSERT INTO {s}_default VALUES (1, 1)
    INSERT INTO {s}_serial DEFAULT VALUES
    INSERT INTO {s}_check VALUES (1)
    INSERT INTO {s}_trigger VALUES (1, 'sea')
    DELETE FROM {s}_parent WHERE id = 1
    CREATE TABLE copy (LIKE {s}_default INCLUDING DEFAULTS); INSERT INTO copy DEFAULT VALUES
    CREATE TABLE copy (LIKE {s}_check INCLUDING CONSTRAINTS); INSERT INTO copy VALUES (1)
    CREATE TABLE copy (LIKE {s}.rates)
    CREATE TABLE copy (id int REFERENCES {s}.rates)
    CREATE TABLE copy (mode {s}.mode)
    CREATE TABLE copy (modes {s}.mode[])
    ALTER TABLE own ADD mode {s}.mode
    ALTER TABLE own ALTER id TYPE {s}.mode USING 'sea'
    CREATE INDEX ON own (id) WHERE 'sea'::{s}.mode IS NULL
    CREATE FUNCTION f({s}.mode) RETURNS int LANGUAGE sql AS 'SELECT 1'
    CREATE FUNCTION f() RETURNS {s}.mode LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'
    CREATE FUNCTION f(text DEFAULT 'sea'::{s}.mode::text) RETURNS int LANGUAGE sql AS 'SELECT 1'
    CREATE FUNCTION f({s}.rates) RETURNS int LANGUAGE sql AS 'SELECT 1'
    CREATE FUNCTION f() RETURNS int LANGUAGE sql LEAKPROOF AS 'SELECT 1'
    DO $$DECLARE mode {s}.mode; BEGIN END$$
    DO $$DECLARE rate {s}.rates%ROWTYPE; BEGIN END$$
    CREATE TRIGGER t BEFORE UPDATE ON own FOR EACH ROW EXECUTE FUNCTION {s}.keep_row()
    CREATE TRIGGER t BEFORE UPDATE ON {s}.rates FOR EACH ROW EXECUTE FUNCTION keep_row()
    DROP TRIGGER keep_row ON {s}.rates
    ALTER TABLE {s}.rates DISABLE TRIGGER keep_row
    ALTER TYPE {s}.mode ADD VALUE 'air'
    ALTER SEQUENCE {s}.numbers RESTART
    ALTER FUNCTION {s}.get_price SECURITY INVOKER
    CREATE INDEX ON {s}.rates (id)
    CREATE TABLE {s}.copy ()
    CREATE SEQUENCE {s}.copy
    CREATE TYPE {s}.copy AS ENUM ()
    CREATE OR REPLACE VIEW {s}.prices AS SELECT 1 AS price
    CREATE OR REPLACE FUNCTION {s}.get_price(int) RETURNS int LANGUAGE sql AS 'SELECT 1'
    ALTER TABLE own SET SCHEMA {s}
    ALTER FUNCTION keep_row SET SCHEMA {s}
    ALTER FUNCTION keep_row OWNER TO sidedb
    CREATE SCHEMA copy
    CREATE ROLE copy
    ALTER ROLE guest SUPERUSER
    GRANT sidedb TO guest
    ALTER ROLE sidedb SET lock_timeout = 1
    ALTER DEFAULT PRIVILEGES FOR ROLE sidedb GRANT ALL ON TABLES TO guest
    REASSIGN OWNED BY sidedb TO guest
    SET ROLE sidedb
    SET SESSION AUTHORIZATION sidedb"""
OWNED_OBJECTS = [
    "TABLE {s}.rates",
    "VIEW {s}.prices",
    "MATERIALIZED VIEW {s}.totals",
    "SEQUENCE {s}.numbers",
    "INDEX {s}.rates_price",
    "TYPE {s}.mode",
    "FUNCTION {s}.get_price",
    "PROCEDURE {s}.clear_rates",
    "SCHEMA {s}",
]
OWNER_USES = ["DROP {} CASCADE", "ALTER {} RENAME TO copy", "ALTER {} OWNER TO guest", "COMMENT ON {} IS 'text'"]
STATEMENTS = [
    *(use.format(relation) for use in RELATION_USES for relation in RELATIONS),
    *(use.format(expression) for use in EXPRESSION_USES for expression in EXPRESSIONS),
    *(use.format(name) for use in OWNER_USES for name in OWNED_OBJECTS),
    *(line.strip() for line in OTHER_STATEMENTS.strip().splitlines()),
]


@pytest.fixture(scope="module")
def reference(cluster, postgres):
    for connect in (postgres.connect, cluster.connect_primary):
        with connect() as connection:
            connection.execute("CREATE USER guest PASSWORD 'password'")
            connection.execute(OBJECTS.format(s="private") + OBJECTS.format(s="revoked") + GRANTS)
    with psycopg.connect(postgres.url, user="guest", autocommit=True) as connection:
        yield connection


def run_and_roll_back(connection, statement):
    outcome = run_simple_query(connection, f"BEGIN; {statement}")
    run_simple_query(connection, "ROLLBACK")
    return outcome


@pytest.mark.parametrize("schema", ["private", "revoked"])
@pytest.mark.parametrize("endpoint", ["primary", "scan"])
def test_outcomes_match_postgres(cluster, reference, endpoint, schema):
    differences = []
    with getattr(cluster, f"connect_{endpoint}")(user="guest", password="password") as connection:
        for template in STATEMENTS:
            statement = template.format(s=schema)
            if endpoint == "scan" and not statement.startswith(("SELECT", "WITH", "DECLARE", "SET")):
                continue
            expected, actual = run_and_roll_back(reference, statement), run_and_roll_back(connection, statement)
            assert expected.sqlstate in (None, "42501"), f"{statement}: {expected.message}"
            if (actual.sqlstate, actual.rows) != (expected.sqlstate, expected.rows):
                differences.append(f"{statement}\n  expected {expected}\n  actual   {actual}")
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize("statement", ["COPY {}.rates FROM STDIN", "COPY {}.rates TO STDOUT"])
@pytest.mark.parametrize("schema", ["private", "revoked"])
def test_copy_is_denied(cluster, reference, schema, statement):
    login = {"user": "guest", "password": "password"}
    with cluster.connect_primary(**login) as primary, cluster.connect_scan(**login) as scan:
        for connection in (reference, primary, scan):
            with (
                pytest.raises(psycopg.errors.InsufficientPrivilege),
                connection.cursor().copy(statement.format(schema)) as copy,
            ):
                assert "FROM" in statement or not copy.read()
