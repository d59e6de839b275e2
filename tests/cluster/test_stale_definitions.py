"""Indexes, constraints, views, variables and plans follow DDL on the objects that they depend on."""

import contextlib

import pytest
from psycopg import errors
from support.known_bugs import check_result


def test_expression_index_follows_a_changed_collation(administrator):
    administrator.execute("""
        CREATE TABLE cities (name text COLLATE "C");
        CREATE UNIQUE INDEX ON cities (lower(name));
        INSERT INTO cities VALUES ('Århus')""")
    administrator.execute("ALTER TABLE cities ALTER name TYPE text")
    with contextlib.suppress(errors.UniqueViolation):
        administrator.execute("INSERT INTO cities VALUES ('Århus')")
    check_result(administrator.execute("TABLE cities").fetchall(), [("Århus",)])


def test_foreign_key_added_after_disable_trigger_is_enforced(administrator):
    administrator.execute("""
        CREATE TABLE ports (id int PRIMARY KEY);
        CREATE TABLE routes (origin_id int REFERENCES ports, destination_id int)""")
    administrator.execute("ALTER TABLE routes DISABLE TRIGGER ALL")
    administrator.execute("ALTER TABLE routes ADD FOREIGN KEY (destination_id) REFERENCES ports")
    with contextlib.suppress(errors.ForeignKeyViolation):
        administrator.execute("INSERT INTO routes (destination_id) VALUES (1)")
    check_result(administrator.execute("TABLE routes").fetchall(), [])


def test_enum_variable_follows_a_renamed_label(administrator):
    administrator.execute("CREATE TYPE carrier AS ENUM ('boat'); CREATE TABLE legs (carrier carrier)")
    administrator.execute("""
        DO $$ DECLARE chosen carrier := 'boat'; BEGIN
            ALTER TYPE carrier RENAME VALUE 'boat' TO 'ship';
            INSERT INTO legs VALUES (chosen);
        END $$""")
    check_result(administrator.execute("SELECT carrier::text FROM legs").fetchall(), [("ship",)])


def test_enum_variable_cannot_store_a_label_that_was_rolled_back(administrator):
    administrator.execute("CREATE TYPE deck AS ENUM ('upper'); CREATE TABLE cabins (deck deck)")
    with pytest.raises(errors.InvalidTextRepresentation):
        administrator.execute("""
            DO $$ DECLARE chosen deck; BEGIN
                BEGIN
                    ALTER TYPE deck ADD VALUE 'lower';
                    chosen := 'lower';
                    RAISE EXCEPTION 'undo';
                EXCEPTION WHEN raise_exception THEN
                    INSERT INTO cabins VALUES (chosen);
                END;
            END $$""")


def test_view_over_a_table_function_keeps_its_columns(administrator):
    administrator.execute("""
        CREATE TABLE employees (id int, name text);
        INSERT INTO employees VALUES (1, 'Ada');
        CREATE FUNCTION list_employees() RETURNS SETOF employees STABLE LANGUAGE sql AS 'SELECT * FROM employees';
        CREATE VIEW employee_names AS SELECT * FROM list_employees()""")
    with contextlib.suppress(errors.DependentObjectsStillExist):
        administrator.execute("ALTER TABLE employees DROP name, ADD salary text DEFAULT 'confidential'")
    check_result(administrator.execute("SELECT name FROM employee_names").fetchall(), [("Ada",)])


def test_repeated_statement_calls_a_function_that_was_moved_into_the_search_path(administrator):
    administrator.execute("""
        CREATE SCHEMA overrides;
        CREATE SCHEMA drafts;
        CREATE FUNCTION public.get_version() RETURNS int LANGUAGE sql AS 'SELECT 1';
        CREATE FUNCTION drafts.get_version() RETURNS int LANGUAGE sql AS 'SELECT 2';
        SET search_path = overrides, public""")
    assert administrator.execute("SELECT get_version()").fetchall() == [(1,)]
    administrator.execute("ALTER FUNCTION drafts.get_version SET SCHEMA overrides")
    check_result(administrator.execute("SELECT get_version()").fetchall(), [(2,)])


def test_disable_trigger_does_not_wait_for_a_reader(cluster, administrator):
    administrator.execute("""
        CREATE TABLE tariffs (id int);
        CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER keep_row BEFORE UPDATE ON tariffs FOR EACH ROW EXECUTE FUNCTION keep_row()""")
    with cluster.connect_primary(autocommit=False) as reader:
        reader.execute("TABLE tariffs")
        administrator.execute("SET lock_timeout = '200ms'")
        administrator.execute("ALTER TABLE tariffs DISABLE TRIGGER USER")
