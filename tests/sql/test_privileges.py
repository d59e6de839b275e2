"""Roles and privileges behave as in PostgreSQL, on both endpoints."""

from pathlib import Path

import psycopg
import pytest
from support.sql_scripts import list_script_differences


@pytest.mark.parametrize("name", ["roles", "login_options"])
def test_script_matches_postgres(cluster, postgres, name):
    script = Path(__file__).parent / f"access/{name}.sql"
    with postgres.connect() as reference, cluster.connect_primary() as primary, cluster.connect_scan() as scan:
        differences = list_script_differences(script, reference, primary, scan)
    assert not differences, "\n".join(differences)


def test_errors_and_sequences_hide_values_as_in_postgres(cluster, postgres):
    script = Path(__file__).parent / "access/hidden_values.sql"
    with postgres.connect() as reference, cluster.connect_primary() as primary:
        differences = list_script_differences(script, reference, primary, compares_violations=True)
    assert not differences, "\n".join(differences)


@pytest.mark.parametrize(
    "statement",
    [
        "DROP TABLE IF EXISTS missing",
        "GRANT SELECT ON secrets TO PUBLIC",
        "ALTER ROLE visitor PASSWORD 'second'",
        "ALTER DEFAULT PRIVILEGES GRANT SELECT ON TABLES TO members",
        "DROP OWNED BY visitor",
        "REASSIGN OWNED BY visitor TO visitor",
    ],
)
def test_unprivileged_statement_neither_blocks_nor_undoes_revocation(cluster, statement):
    with cluster.connect_primary(options="-c lock_timeout=10s") as administrator:
        administrator.execute("""DROP TABLE IF EXISTS secrets; DROP ROLE IF EXISTS visitor, members;
            CREATE ROLE members; CREATE USER visitor PASSWORD 'first' IN ROLE members;
            CREATE TABLE secrets (id int); GRANT SELECT, TRUNCATE ON secrets TO members""")
        with cluster.connect_primary(user="visitor", password="first") as visitor, visitor.transaction():
            visitor.execute(statement)
            administrator.execute("REVOKE members FROM visitor; ALTER ROLE visitor NOLOGIN")
            with pytest.raises(psycopg.errors.InsufficientPrivilege), visitor.transaction():
                visitor.execute("SELECT * FROM secrets")
            administrator.execute("DROP OWNED BY members; DROP ROLE members")
        query = """SELECT rolcanlogin, oid IN (SELECT member FROM pg_auth_members),
                   oid IN (SELECT defaclrole FROM pg_default_acl) FROM pg_roles WHERE rolname = 'visitor'"""
        assert administrator.execute(query).fetchone() == (False, False, False)
        administrator.execute("ALTER ROLE visitor LOGIN")
        cluster.connect_primary(user="visitor", password="second" if "second" in statement else "first").close()


@pytest.mark.parametrize("endpoint", ["primary", "scan"])
@pytest.mark.parametrize("selection", ["RESET ROLE", "SET ROLE alice", "SET SESSION AUTHORIZATION alice"])
def test_session_keeps_its_role_after_rename(cluster, endpoint, selection):
    login = {"user": "alice", "password": "first"} if selection == "RESET ROLE" else {}
    with cluster.connect_primary() as administrator:
        administrator.execute("""DROP SCHEMA IF EXISTS alicia CASCADE; DROP ROLE IF EXISTS alice, alicia;
            CREATE USER alice PASSWORD 'first'; CREATE SCHEMA alicia AUTHORIZATION alice;
            CREATE TABLE alicia.letters AS SELECT 1; GRANT SELECT ON alicia.letters TO alice""")
        with getattr(cluster, f"connect_{endpoint}")(**login) as session:
            session.execute(selection)
            administrator.execute("ALTER ROLE alice RENAME TO alicia; CREATE ROLE alice")
            assert session.execute("SELECT current_user FROM letters").fetchall() == [("alicia",)]


@pytest.mark.parametrize(
    "statement",
    [
        "CREATE ROLE refused CREATEROLE",
        "CREATE ROLE refused VALID UNTIL '2100-01-01'",
        "ALTER DATABASE sidedb ALLOW_CONNECTIONS false",
        "CREATE ROLE refused PASSWORD 'md50123456789abcdef0123456789abcdef'",
        "CREATE ROLE refused PASSWORD 'pässword'",
        "ALTER ROLE sidedb PASSWORD 'other'",
        "ALTER ROLE sidedb SET session_authorization = sidedb",
        "GRANT pg_read_all_data TO sidedb WITH ADMIN OPTION",
        "GRANT USAGE ON SCHEMA public TO sidedb WITH GRANT OPTION",
        "CREATE TABLE refused (id int); GRANT SELECT (id) ON refused TO PUBLIC",
        "GRANT EXECUTE ON FUNCTION now() TO PUBLIC",
        "CREATE ROLE guest; CREATE TABLE kept (); GRANT SELECT ON kept TO guest; SET ROLE guest; DROP OWNED BY guest",
        "REVOKE CONNECT ON DATABASE sidedb FROM PUBLIC",
    ],
)
def test_other_forms_are_refused(cluster, statement):
    with cluster.connect_primary() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement)


@pytest.mark.parametrize(
    "statement",
    [
        "GRANT pg_monitor TO sidedb",
        "GRANT SELECT ON pg_proc TO PUBLIC",
        "ANALYZE pg_catalog.pg_class",
        "SELECT has_table_privilege('pg_authid', 'SELECT')",
        "SELECT has_function_privilege('pg_current_logfile()', 'EXECUTE')",
    ],
)
def test_missing_builtin_objects_are_refused_as_unsupported(cluster, statement):
    with cluster.connect_primary() as connection:
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute(statement)
        assert connection.execute("SELECT to_regclass('pg_stat_statements')").fetchone() == (None,)


@pytest.mark.parametrize("statement", ["GRANT a TO b WITH ADMIN TRUE", "REVOKE SET OPTION FOR a FROM b"])
def test_newer_membership_options_are_refused(cluster, statement):
    with cluster.connect_primary() as connection, pytest.raises(psycopg.errors.FeatureNotSupported):
        connection.execute(statement)
