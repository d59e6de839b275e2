"""Code runs with the privileges of its owner and of no other role, and temporary objects stay with their session."""

import itertools

import pytest
from psycopg import errors
from support.cluster import wait_until
from support.sql_results import run_simple_query

NUMBERS = itertools.count()
READ_SALARY = "RETURNS int LANGUAGE plpgsql STABLE SECURITY DEFINER AS 'BEGIN RETURN (TABLE public.salaries); END'"
PIN_POSITION = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"


@pytest.fixture
def login(administrator):
    """Of a new role that owns the schema of its name, and may not read the table salaries."""
    name = f"guest_{next(NUMBERS)}"
    administrator.execute(f"""
        CREATE USER {name} PASSWORD 'password'; CREATE SCHEMA {name} AUTHORIZATION {name};
        CREATE TABLE IF NOT EXISTS salaries AS SELECT 90000 AS amount""")
    return {"user": name, "password": "password"}


@pytest.fixture
def guest(cluster, login):
    with cluster.connect_primary(**login) as connection:
        yield connection


@pytest.fixture
def scan(cluster, login):
    with cluster.connect_scan(**login) as connection:
        yield connection


def test_function_keeps_its_owner_after_its_drop(guest):
    guest.execute("""
        CREATE FUNCTION get_user() RETURNS text LANGUAGE sql SECURITY DEFINER AS 'SELECT current_user::text';
        CREATE FUNCTION drop_function() RETURNS void LANGUAGE sql AS 'DROP FUNCTION get_user; CREATE TABLE t ()'""")
    assert guest.execute("SELECT drop_function(), get_user()").fetchone()[1] == guest.info.user


def test_running_statement_keeps_the_owner_of_a_replaced_body(administrator, guest):
    guest.execute(f"CREATE FUNCTION get_number() {READ_SALARY}")
    administrator.execute("SELECT pg_advisory_lock(1)")
    guest.pgconn.send_query(b"SELECT pg_advisory_xact_lock(1), get_number()")
    wait_until(lambda: administrator.execute("SELECT FROM pg_locks WHERE NOT granted").rowcount, "the statement waits")
    name = f"{guest.info.user}.get_number()"
    administrator.execute(f"""
        CREATE OR REPLACE FUNCTION {name} RETURNS int LANGUAGE sql AS 'SELECT 1';
        ALTER FUNCTION {name} OWNER TO sidedb""")
    administrator.execute("SELECT pg_advisory_unlock(1)")
    assert b"permission denied for table salaries" in guest.pgconn.get_result().error_message
    assert guest.pgconn.get_result() is None


@pytest.mark.parametrize(
    "transfer", ["ALTER FUNCTION {0}.get_number OWNER TO sidedb", "REASSIGN OWNED BY {0} TO sidedb"]
)
def test_earlier_body_does_not_run_as_a_later_owner(administrator, guest, scan, transfer):
    guest.execute(f"CREATE FUNCTION get_number() {READ_SALARY}; GRANT USAGE ON SCHEMA {guest.info.user} TO PUBLIC")
    scan.execute(PIN_POSITION)
    administrator.execute(transfer.format(guest.info.user))
    assert run_simple_query(scan, "SELECT get_number()").sqlstate == "42501"
    scan.execute("ROLLBACK")
    for connection in (guest, scan):
        assert connection.execute("SELECT get_number()").fetchone() == (90000,)


def test_earlier_body_needs_the_privileges_of_a_later_owner(administrator, guest, scan):
    name = f"{guest.info.user}.get_number()"
    administrator.execute(f"CREATE FUNCTION {name} {READ_SALARY}")
    assert run_simple_query(scan, f"{PIN_POSITION}; SELECT get_number()").rows == [(b"90000",)]
    administrator.execute(f"ALTER FUNCTION {name} OWNER TO {guest.info.user}")
    for connection in (guest, scan):
        assert run_simple_query(connection, "SELECT get_number()").sqlstate == "42501"


@pytest.mark.parametrize("is_revoked", [False, True])
def test_dropped_function_keeps_its_last_grants(administrator, guest, scan, is_revoked):
    name = f"{guest.info.user}.get_number()"
    administrator.execute(f"CREATE FUNCTION {name} {READ_SALARY}")
    scan.execute(PIN_POSITION)
    if is_revoked:
        administrator.execute(f"REVOKE EXECUTE ON FUNCTION {name} FROM PUBLIC")
    administrator.execute(f"DROP FUNCTION {name}")
    guest.execute("CREATE TABLE unused ()")
    assert run_simple_query(scan, "SELECT get_number()").sqlstate == ("42501" if is_revoked else None)


def test_function_with_a_forgotten_entry_is_denied(guest, scan):
    guest.execute(f"CREATE FUNCTION get_number() {READ_SALARY}")
    scan.execute(PIN_POSITION)
    guest.execute("DROP FUNCTION get_number")
    guest.execute("; ".join(f"CREATE SEQUENCE numbers_{index}" for index in range(1001)))
    sequences = ", ".join(f"numbers_{index}" for index in range(1001))
    guest.execute(f"REVOKE USAGE ON SEQUENCE {sequences} FROM CURRENT_USER")
    guest.execute(f"DROP SEQUENCE {sequences}; CREATE TABLE unused ()")
    with pytest.raises(errors.InsufficientPrivilege, match="function get_number"):
        scan.execute("SELECT get_number()")


@pytest.mark.parametrize("parameter", ["'role', 'none'", "'session_authorization', 'sidedb'"])
def test_refresh_cannot_select_another_role(administrator, guest, parameter):
    guest.execute(f"""
        CREATE FUNCTION get_salary() RETURNS int LANGUAGE plpgsql AS
            $$BEGIN PERFORM set_config({parameter}, true); RETURN (TABLE public.salaries); END$$;
        CREATE MATERIALIZED VIEW report AS SELECT get_salary() WITH NO DATA""")
    with pytest.raises(errors.InsufficientPrivilege, match="cannot set parameter"):
        administrator.execute(f"REFRESH MATERIALIZED VIEW {guest.info.user}.report")
    assert administrator.execute("SELECT current_user").fetchone() == ("sidedb",)


def test_cascade_runs_before_triggers_as_the_owner_of_the_child(administrator, guest):
    parent = f"{guest.info.user}.parent"
    administrator.execute(f"""
        CREATE TABLE {parent} (id int PRIMARY KEY); INSERT INTO {parent} VALUES (1); GRANT ALL ON {parent} TO PUBLIC""")
    guest.execute("""
        CREATE TABLE child (id int REFERENCES parent ON UPDATE CASCADE, writer text); INSERT INTO child VALUES (1);
        CREATE FUNCTION set_writer() RETURNS trigger LANGUAGE plpgsql AS
            'BEGIN NEW.writer = current_user; RETURN NEW; END';
        CREATE TRIGGER set_writer BEFORE UPDATE ON child FOR EACH ROW EXECUTE FUNCTION set_writer()""")
    administrator.execute(f"UPDATE {parent} SET id = 2")
    assert guest.execute("TABLE child").fetchall() == [(2, guest.info.user)]


def test_trigger_condition_calls_no_later_overload(administrator, guest):
    schema = guest.info.user
    administrator.execute(f"""
        SET search_path = {schema}; CREATE TABLE ports (name varchar);
        CREATE FUNCTION skip_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END';
        CREATE TRIGGER skip_row BEFORE INSERT ON ports FOR EACH ROW
            WHEN (lower(NEW.name) = '') EXECUTE FUNCTION skip_row()""")
    guest.execute("CREATE FUNCTION lower(varchar) RETURNS text LANGUAGE sql AS $$SELECT ''$$")
    assert administrator.execute("INSERT INTO ports VALUES ('Oslo')").rowcount == 1


def test_definer_commits_changes_of_roles_and_grants(administrator, guest):
    name = guest.info.user
    administrator.execute(f"""
        CREATE FUNCTION {name}.provision() RETURNS void LANGUAGE sql SECURITY DEFINER AS $$
            CREATE TABLE {name}.orders (); GRANT SELECT ON {name}.orders TO {name}; GRANT pg_write_all_data TO {name};
            ALTER ROLE {name} SET lock_timeout = '1min'$$""")
    guest.execute("SELECT provision()")
    guest.execute("TABLE orders; DELETE FROM orders")


def test_view_cannot_name_a_private_function_by_its_oid(administrator, guest):
    administrator.execute(f"CREATE SCHEMA private; CREATE FUNCTION private.get_salary() {READ_SALARY}")
    (oid,) = guest.execute("SELECT oid FROM pg_proc WHERE proname = 'get_salary' ORDER BY oid DESC").fetchone()
    for qualifier in ("private", f"pg_oid_{oid}", f'"pg_oid_{oid}"'):
        with pytest.raises(errors.InsufficientPrivilege, match="schema private"):
            guest.execute(f"CREATE VIEW salary AS SELECT {qualifier}.get_salary()")


def test_temporary_schema_belongs_to_its_session(cluster, administrator, guest):
    administrator.execute(f"""
        CREATE TEMPORARY TABLE drafts (id serial); GRANT ALL ON drafts TO PUBLIC; CREATE TYPE pg_temp.mode AS ENUM ();
        CREATE FUNCTION pg_temp.get_salary() {READ_SALARY}""")
    (schema,) = administrator.execute("SELECT pg_my_temp_schema()::regnamespace::text").fetchone()
    guest.execute(f"CREATE TABLE own (); CREATE FUNCTION get_number() {READ_SALARY}")
    for statement, sqlstate in {
        f"ALTER TABLE own SET SCHEMA {schema}": "0A000",
        f"ALTER FUNCTION get_number SET SCHEMA {schema}": "0A000",
        f"CREATE TEMPORARY TABLE salaries (); ALTER TABLE salaries SET SCHEMA {schema}": "0A000",
        f"SELECT {schema}.get_salary()": "42501",
        f"CREATE TABLE modes (mode {schema}.mode)": "42501",
        f"CREATE TRIGGER t BEFORE INSERT ON {schema}.drafts EXECUTE FUNCTION get_number()": "42501",
        f"TRUNCATE {schema}.drafts": "42501",
    }.items():
        assert run_simple_query(guest, statement).sqlstate == sqlstate, statement
    with cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        for statement in (
            "TRUNCATE {}",
            "ALTER TABLE {} ADD price int",
            "CREATE INDEX ON {} (id)",
            "COPY {} FROM STDIN",
            "SELECT nextval('{}_id_seq')",
        ):
            assert run_simple_query(primary, statement.format(f"{schema}.drafts")).sqlstate == "0A000", statement
        assert run_simple_query(scan, f"COPY {schema}.drafts FROM STDIN").sqlstate == "0A000"
    result = cluster.run_command("load", "--table", f"{schema}.drafts", "-", input="id\n1\n", check=False)
    assert "temporary tables of other sessions" in result.stderr


def test_session_copies_into_its_own_temporary_table(guest):
    guest.execute("CREATE TEMPORARY TABLE drafts (id serial, price int)")
    with guest.cursor().copy("COPY drafts (price) FROM STDIN") as copy:
        copy.write_row([5])
    assert guest.execute("TABLE drafts").fetchall() == [(1, 5)]


def test_regclass_default_of_a_parameter_follows_a_rename(guest):
    guest.execute(f"""
        CREATE TABLE own ();
        CREATE FUNCTION f(regclass DEFAULT '{guest.info.user}.own') RETURNS text LANGUAGE sql AS 'SELECT $1::text';
        ALTER TABLE own RENAME TO renamed""")
    assert guest.execute("SELECT f()").fetchone() == ("renamed",)


def test_check_needs_execute_on_a_function_of_an_extension(administrator, guest):
    administrator.execute("CREATE EXTENSION pgcrypto")
    guest.execute("CREATE TABLE notes (body text CHECK (digest(body, 'md5') IS NOT NULL))")
    administrator.execute("REVOKE EXECUTE ON FUNCTION digest(text, text) FROM PUBLIC")
    assert run_simple_query(guest, "INSERT INTO notes VALUES ('text')").sqlstate == "42501"
